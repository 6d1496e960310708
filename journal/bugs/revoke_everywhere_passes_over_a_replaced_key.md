# `revoke --everywhere` passes over a dossier in which the key was replaced

**How it showed.** Ben has replaced Mal's key in one of Ann's two dossiers. When Mal leaves, `revoke --everywhere Mal` tells her to give his key instead. She gives the one
that `members` shows in the other dossier. The command succeeds and never names the first, where he reads on.
An independent test of the fixes found it.

**Cause.** In tideline permissions/dismissal.rs, `identify` and `has_foothold` know only keys, though the ledger now says which key took whose place.

**Fix.** The command follows replacements through all of the user's dossiers, forwards and back (`permissions/other_keys.rs`). It signs the other removals, names each place that is left, and fails unless `--keep` names that key.

To remove those keys unasked would throw out the owner whenever a stolen key is cleared away. It would also let the admin of one dossier have a colleague removed from all the others, by calling her key a replacement.

**Cost.** Clearing away a stolen key that has been replaced in some dossiers needs `--keep` to end without an error.

**Test.** `replaced_keys::a_removal_everywhere_fails_while_its_subject_has_a_place_by_another_key`, and the story `access/revoke_everywhere_passes_over_a_replaced_key`, which failed before.

**A tester** found that another key which can still contest was passed over, in `access/revoke_everywhere_passes_over_an_old_key_that_can_contest`. It is now named too.
