# Still open: a colleague who lacks a missed removal does not keep its bar

**How it showed.** Reading the fix of [removal_that_missed_a_move_does_not_hold](removal_that_missed_a_move_does_not_hold.md) showed it. Ann holds the removal and bars Mal, but Cat, who has only the new dossier or has not synced the old one, passes her text on to him.

**Cause.** The bar is worked out from the old dossier, and nothing in the new one records it until an admin repeats the removal.

**Fix.** None has been tried yet. Until then every laptop that holds the removal shows an alert that cannot be dismissed. An admin's peer could sign the bar in the new dossier ahead of her next edit, though that would not cover an editor's text.

**Cost.** None.

**Test.** `moving_origin::a_bar_holds_at_a_colleague_who_has_only_the_new_dossier`, which is expected to fail.
