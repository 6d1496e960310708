# Kept typing was left behind by a move, unmentioned

**Found by** an independent test of the clients.

**How it showed.** Typing that was kept for a dossier which then moved was neither saved nor mentioned in the new one.

**Cause.** It is rightly not saved in a dossier that has moved, and only that dossier's list had a badge for it.

**Fix.** As for [a document that has gone](kept_typing_vanishes_with_its_document.md). Its writer copies it across.

**Cost.** None.

**Test.** The story of this name.
