# Attaching a file again did not mend its exhibit

**Found by** reading the code, and then on the real program.

**How it showed.** Ann's disk lost one exhibit and spoilt two. She attached their folder again, and was told that all had been attached before. None could be read, and no backup passed. By itself such a file was refused for its name.

**Cause.** A file was compared with the exhibit's hash, and nobody asked whether its bytes were here.

**Fix.** If the exhibit of that name does not read back whole, and the file is the same, it is encrypted under the exhibit's key again. That is done only after the comparison, from a copy under a fresh key, so no other text is ever written under the old nonces.

**Cost.** Attaching again reads the exhibits that are here, and encrypts three times each that is not.

**Test.** The story of this name. It failed before.
