# A key that is replaced in both the old and the moved dossier is barred

**How it showed.** Ann replaces Dee's key in a moved dossier, and is told that an admin must replace it in the old one too. Ben does so, with the same key.
Dee is then sent nothing new, though nobody meant to remove her, and the alert's first remedy removes her. She was served before bars followed a new key.
An independent test of the fixes found it.

**Cause.** In tideline-core dossier/bars.rs, `crosses_a_bar` keeps a missed removal unsettled beside a replacement, even if that removal only replaces the key too.

**Not fixed.** The story is `stops/key_replaced_in_both_halves_of_a_move_is_barred`.
