# Removing a stolen key everywhere bars its successor in a moved dossier

**How it showed.** Ann replaces Dee's stolen key in a moved dossier. Ben, who has seen that, removes the stolen key everywhere, which signs in the old dossier.
Dee's new key is then sent nothing in the new one. It was served before bars followed a new key.
An independent test of the fixes found it.

**Cause.** In tideline-core dossier/bars.rs, `crosses_a_bar` takes any removal in the old dossier to have crossed the replacement, even one that came after it.

**Fix.** No link between two dossiers can show what the remover had seen, so he records it: his laptop waives the removal for the new keys that it holds in the later dossiers (`moving/new_keys.rs`).
The preview says that the person stays there. The old key is not waived, so a thief who contests his way back is still barred.

To infer it from the order of the remover's own records would be wrong when he first gets the new dossier after signing, which is a true crossing.

**Cost.** A colleague who hears the old dossier first bars the new key until the waiver comes. If the laptop dies between the two, the bar stays under its alert.

**Test.** The story `stops/removing_a_stolen_key_everywhere_bars_its_successor`, which failed before, and `replaced_keys::whoever_has_seen_a_new_key_let_in_removes_only_the_old_one_from_before_a_move`.

**A tester broke it twice.** A waiver for one new key freed another that the remover had not seen (`access/sparing_one_new_key_frees_another`), so each must now be waived.
And a key that came after the preview was waived (`access/removal_spares_a_key_that_came_after_its_preview`), so the outline now holds a digest of those that were named.
