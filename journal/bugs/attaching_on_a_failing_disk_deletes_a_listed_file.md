# Attaching on a failing disk deleted a listed file

**Found by** reading the code, and then on the real program.

**How it showed.** The disk failed as the exhibit was listed, and Ann was told that this might yet appear. After a restart it did, and its bytes were gone.

**Cause.** Any failure of the listing deleted the bytes, though an undecided commit may be in the log.

**Fix.** They are deleted only after a refusal.

**Cost.** If the edit never appears, its encrypted file stays, as after a crash.

**Test.** The story of this name. It failed before.
