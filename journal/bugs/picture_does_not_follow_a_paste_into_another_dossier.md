# A picture did not follow a paste into another dossier

**How it showed.** It showed as missing, and nothing was said.

**Who found it.** An independent test of the editor.

**Cause.** Nothing asked whether the dossier had that exhibit.

**Fix.** The paste says that its pictures and linked exhibits were left out.

**Cost.** They must be added there. Such a paste reads the list of exhibits.

**Test.** The story of this name.
