# `revoke --everywhere` passes over a dossier in which the key was replaced

**How it showed.** Ben has replaced Mal's key in one of Ann's two dossiers. When Mal leaves, `revoke --everywhere Mal` tells her to give his key instead. She gives the one
that `members` shows in the other dossier. The command succeeds and never names the first, where he reads on.
An independent test of the fixes found it.

**Cause.** In tideline permissions/dismissal.rs, `identify` and `has_foothold` know only keys, though the ledger now says which key took whose place.

**Not fixed.** The story is `access/revoke_everywhere_passes_over_a_replaced_key`.
