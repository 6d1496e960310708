# Removing a stolen key everywhere bars its successor in a moved dossier

**How it showed.** Ann replaces Dee's stolen key in a moved dossier. Ben, who has seen that, removes the stolen key everywhere, which signs in the old dossier.
Dee's new key is then sent nothing in the new one. It was served before bars followed a new key.
An independent test of the fixes found it.

**Cause.** In tideline-core dossier/bars.rs, `crosses_a_bar` takes any removal in the old dossier to have crossed the replacement, even one that came after it.

**Not fixed.** The story is `stops/removing_a_stolen_key_everywhere_bars_its_successor`.
