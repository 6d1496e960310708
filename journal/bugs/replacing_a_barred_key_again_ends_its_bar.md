# Replacing a barred key again ends its bar in silence

**How it showed.** Ann's final removal of Mal crosses Ben's replacement of his key, so the new key is barred. Mal asks Ben for another replacement. Its preview calls him
a member and mentions no bar or removal. The alert then goes, and Ann's laptop serves him.
An independent test of the fixes found it.

**Cause.** In tideline-core dossier/replaced_keys.rs, `crossed_replacements` drops an inherited removal that is in the second grant's past, and no caution says so.

**Not fixed.** The story is `access/replacing_a_barred_key_again_ends_its_bar`.
