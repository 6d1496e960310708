# An import slowed with every earlier export

**Who found it.** An independent test of imports.

**How it showed.** After sixteen exports of a long report, importing one word took many times as long.

**Cause.** The whole text was paired, passage by passage, with each earlier export.

**Fix.** Those comparisons first find the places that differ, and pair passages only there.

**Cost.** None known. What an import signs is still compared whole.

**Test.** The story `stops/import_slows_with_every_earlier_export`.
