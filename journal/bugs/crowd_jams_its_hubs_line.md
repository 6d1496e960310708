# 270 colleagues jam their hub's line

**How it showed.** `stops/crowd_jams_its_hubs_line`.

**Cause.** Every member is sent every parcel's label, and each visit begins at a window of 1 MiB.

**Fix.** **Open.** No change was tried: the story needs twelve quiet cores. The hub's [budget](few_connections_fill_a_hubs_memory.md) now breaks off visits once 128 MiB of replies are unconfirmed, which this crowd may reach. That has not been measured.

**Cost.** None.

**Test.** The story, which is played only by name.
