# A comparison missed a picture whose exhibit was deleted

**Found by** an independent test of the clients.

**How it showed.** The picture was gone from the page, and two versions were said to read the same.

**Cause.** Only the pictures' lines were compared.

**Fix.** A picture whose exhibit only one version lists is named as gone or back.

**Cost.** Each version's pictures are listed once more.

**Test.** The story of this name.
