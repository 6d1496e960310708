# Kept typing went into a twin of its clause that the page had seen deleted

**How it showed.** In an attack on [the earlier fix](kept_typing_lands_in_a_like_clause.md). Ann and Ben each "Pays 400". Ann's clause was deleted and a 5 was typed in Ben's. The home was restored, Ben's clause was deleted there, and the 5 was saved in Ann's.

**Cause.** A like was looked for only in the page's latest text.

**Fix.** It is looked for in the page's first text too, which is the one that both homes share.

**Cost.** A little more typing is stranded after a restore.

**Test.** "its clause's twin", in `web/tests/stranded.test.ts`, which failed before the fix.

**Attack.** A home was restored under typing in a unique sentence, in one of two that begin alike, in a repeated row, and under a deletion. Each was saved in its place or shown as unsaved. An edit that only formats [was lost](unsaved_striking_is_lost_in_a_restore.md).
