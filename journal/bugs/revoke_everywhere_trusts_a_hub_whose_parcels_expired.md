# `revoke --everywhere` trusts a hub whose parcels have expired

**How it showed.** Mal's grant expired at the hub while Ann was away. She removed him everywhere. The command succeeded without naming that dossier, though its own visit had opened a gap, and Mal read on.
An independent test of the core found it.

**Cause.** `catch_up` in `permissions/dismissal.rs` takes any finished visit for an answer, and `knows_its_members` does not look for a gap.

**Not fixed.** The story is `access/revoke_everywhere_trusts_a_hub_whose_parcels_expired`.
