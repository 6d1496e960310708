# Kept typing vanished with its document

**Found by** an independent test of the clients.

**How it showed.** Typing that the browser kept was on no page once its document was excluded, or was lacking from a backup that was put back.

**Cause.** Every screen reached kept typing through the documents that the peer lists.

**Fix.** `text/leftovers.ts` reads the store itself: waiting edits, stranded typing and suggestions. A missing document's page shows its typing. The first page shows all that has not changed for three seconds, and each dossier leads there. *Export my work* has it too. The entry is not converted, so it is still saved if its document comes back.

**Cost.** None.

**Test.** The story of this name, and `leftovers.test.ts`.
