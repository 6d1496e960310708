# A stuck paste cut off the sound direction

**Found by** an independent test of [the fix that brought it](dead_connection_is_kept_while_pings_pass.md).

**How it showed.** With no hub, a path dropped large packets one way. A paste closed the only connection, no handshake fitted, and edits stopped the other way too.

**Cause.** A stuck path was given up whether or not there was another.

**Fix.** It is given up only while a hub can take its place.

**Cost.** With no hub, the paste still waits until the path mends.

**Test.** The story of this name.
