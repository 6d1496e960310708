# Work that was set aside under an open editor stranded its typing

**How it showed.** After a restart the peer did not know the editor's version.

**Who found it.** A reading of the fix for set-aside work.

**Cause.** A version could name an excluded operation that was set aside only later, as the peer stopped.

**Fix.** A version names the last operation that is not an excluded edit, and counts those after it. Following the manifest was tried first, but most work is set aside only on closing.

**Cost.** Opening a document passes over the excluded edits at the end of the graph.

**Test.** The story of this name.
