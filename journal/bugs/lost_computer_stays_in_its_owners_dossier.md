# A lost computer stays in its owner's own dossier (open)

**Found by** an independent tester of the core, by reading the code and then on real peers.

**How it showed.** Dee reported her third computer lost from her second. Her first, the dossier's admin, was running and was told. It showed an alert, and went on sending the thief her new text. The command did say that the key was still a member.

**Cause.** `keys_to_revoke` (`tideline/src/people/steward.rs`) acts without stewardship only on `Strikes::own`, the keys that were reported at this very computer. A strike of a key on the user's own card that comes from her other computer is not among them. Only the first computer is an admin, so a report from any other removes nothing.

**Fix.** A key of the user's own card that has struck itself counts as reported by her, whichever computer told of it.

**Cost.** None.

**Test.** The story `access/lost_computer_stays_in_its_owners_dossier` is expected to fail.
