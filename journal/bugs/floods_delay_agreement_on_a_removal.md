# An editor's floods delay agreement on his removal to ten seconds

**How it showed.** Measured in [slowest](../slowest.md), at 5.5 to 10.0 s. He is cut off at once, by the notice.

**Cause.** Peers that have not yet applied the removal go on relaying floods which it will exclude, ahead of those which it keeps.

**Fix.** **Open.** No change was tried. A notice names the edits that it keeps only by an operation that has not yet come, so a relay cannot tell them from the rest.

**Cost.** None.

**Test.** The story of this name, which needs eight quiet cores and is played only by name. It was written from that benchmark, and has not been seen to fail. The same is true of `overloaded_peers_miss_ten_seconds`, for the overload in [scale](../../docs/SCALE.md#four-cores).
