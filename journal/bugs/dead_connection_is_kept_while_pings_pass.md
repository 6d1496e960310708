# A dead connection was kept while pings passed

**Found by** an independent test of networks.

**How it showed.** A direct path began to drop packets of over 1,100 bytes. Both laptops listed each other as connected, and a paste never arrived.

**Cause.** Only silence ended a path, and small packets were answered.

**Fix.** Each path notes which sizes of packet go unconfirmed (`progress.rs`). After six seconds and four tries, every connection to that peer on that path is closed, and both sides dial through a hub first. QUIC tests a new direct path with a full packet, so it does not go back until the path has mended.

A line that drops large packets drops TCP's too. So a link to a hub that has stalled is made again with segments of 512 bytes.

**Cost.** A link that follows a stall carries about 6% less, until it is next made afresh.

**Test.** The story of this name. `line_that_drops_large_packets_shuts_the_mailbox` has each direction of a line to a hub, and the tests of `progress.rs` have other sizes.
