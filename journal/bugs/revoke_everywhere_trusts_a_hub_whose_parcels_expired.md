# `revoke --everywhere` trusted a hub whose parcels had expired

**How it showed.** An independent test of the core, in `access/revoke_everywhere_trusts_a_hub_whose_parcels_expired`. Mal's grant had expired at the hub, and that dossier was passed over.

**Cause.** Any finished visit was taken for an answer.

**Fix.** If work that was left at a hub is missing, the command signs the rest and fails, naming that dossier.

**Cost.** It fails until a colleague has answered for the gap.

**Test.** The story.
