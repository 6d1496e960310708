# One refused file hides what the import of the others changed

**Found by** an independent test of the clients.

**How it showed.** Two files are imported together. The second has a name that a document has already, but for how its accent is composed, as on a Mac. The dialog shows only that refusal. The first, a Word file, has been saved all the same, with its tracked "not" accepted, and nothing says either. It holds if the two names are spelt alike.

**Cause.** web/src/screens/Filing.tsx `bringIn` saves the files one by one, and shows the cautions only after the last. `freeName` compares names exactly, where the peer does not.

**Fix.** Names are compared in their composed form, as the peer compares them. A file that is refused for any other reason no longer ends the import: the notice names it, and gives the cautions of those that were saved. If none is saved, the dialog stays open with the reasons.

**Cost.** None.

**Test.** The story `wrong/refused_file_hides_what_an_import_accepted`, and "an import tells of each file" in `web/tests/evidence.test.ts`, which failed before.
