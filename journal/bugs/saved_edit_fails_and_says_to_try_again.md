# A saved edit failed, and said to try again

**Found by** an independent test of the clients.

**How it showed.** With its output on a full disk, `edit` was saved and exited 1. Trying again doubled it.

**Cause.** Any failure to print was an unexpected error.

**Fix.** `edit`, `import` and the other commands that print a receipt succeed once they have saved, with a warning. Any other command says that what it has changed is saved.

**Cost.** None.

**Test.** The story of this name.
