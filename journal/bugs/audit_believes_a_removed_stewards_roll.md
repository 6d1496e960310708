# An office's audit believes the roll of a removed steward

**Found by** an independent test of the operator's tools.

**How it showed.** While Ben, a steward, was off, Ann removed him, removed Cy and let Dee in. The office's `audit` was right. Ben's laptop then learned of his removal. From then on the audit listed Cy and left out Dee, as fresh facts, though Ann's peer was online.

**Cause.** `audit` (`crates/tideline/src/people/audit.rs`) takes each dossier's roll that was received last, unless its sender is struck. `roll_if_changed` (`reporting.rs`) has a steward who has lost her seat send one more, from a copy that stops at her removal.

**Fix.** A roll that does not list its own sender as a member is used only where there is no other.

**Cost.** If the other stewards are all away, the audit shows their older roll, with its age.

**Test.** The story `wrong/audit_believes_a_removed_stewards_roll`. It failed before.
