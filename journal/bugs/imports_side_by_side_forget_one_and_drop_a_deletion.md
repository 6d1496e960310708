# Of two imports side by side, the folder forgot one

**Found by** an independent test of the clients.

**How it showed.** Two parts of one export were imported at once. A later deletion in one's file passed for no change.

**Cause.** Each wrote back the whole of `.tideline-version` as it had first read it.

**Fix.** An import reads the record afresh, under the folder's lock, and changes only its own files' entries. The two versions are joined. It leaves alone the record of an export that was made meanwhile. A lock for the whole command was not used, since it would wait for ever under `flock FOLDER tideline import`.

**Cost.** If another program holds the folder's lock, an import waits three seconds for each of its two writes, and then goes on without it.

**Test.** The story of this name.
