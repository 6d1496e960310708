# What a laptop had received and not yet read was outside its budget

**How it showed.** It was a known gap in [the budget](unfinished_hellos_fill_memory.md). Sixty readers who sent offers faster than they were read took 152 MB, and each further one would take 3 MB.

**Cause.** QUIC bounds what it holds only for each connection, and does not say how much it holds. A hub estimates that from the bytes that have come, but on a laptop's lasting connections the headers would add up until an honest one was ended.
Whole frames that waited for a dossier's thread were not charged either.

**Fix.** The estimate begins afresh whenever every reader of a connection is waiting for bytes, since QUIC then holds nothing (`tideline-net/src/unread.rs`). To make that true of a peer who leaves a gap, streams are read in any order, and
what comes early is charged for (`reassembly.rs`). A long frame stays charged until it has been handled. The tasks of an evicted connection end at once, because it frees nothing until they have.

**Cost.** A laptop that is sent bulks for many dossiers faster than it can take them may drop an honest connection, which is dialled again. The count is taken ten times a second and a closed connection takes a few round trips to go, so the budget can be
overshot by what the line brings in that time: 170 MB when those sixty all began at once on loopback.

**Test.** `protocol::what_many_readers_have_sent_and_is_not_yet_read_does_not_fill_a_peers_memory`, and two tests of bytes in `net streams::`. Those in `testing/netem/tests/gaps.rs` leave gaps, by losing packets.

**Attack.** A second engineer had a laptop return on loopback to 24 dossiers of 5 MB from one colleague, and to 32 from eight. It was charged at most 8 and 15 MiB of its 48, and dropped nobody.
What comes behind a gap is read in order, and is charged for. A gap that is never filled was not tried.
