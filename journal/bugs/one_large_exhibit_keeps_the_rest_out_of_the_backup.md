# One large exhibit kept the rest out of the backup

**Found by** reading the code, and then on the real program.

**How it showed.** A stick had no room for a film. Nine of ten short letters were in no backup, however often it ran.

**Cause.** The first exhibit that could not be written ended the dossier's turn, and the order is always the same.

**Fix.** The rest are still tried, and the first failure is reported.

**Cost.** A full stick is offered every exhibit that it lacks at each attempt.

**Test.** The story of this name. It failed before.
