# A full disk at the hub refused a removal

**Found by** a review of [an earlier fix](hub_with_five_megabytes_free_refuses_a_removal.md).

**How it showed.** Other files left under 4.7 MiB on a hub's disk. It refused a removal, and a colleague went on serving its subject.

**Cause.** The hub's reserve was only free space, which any program could take.

**Fix.** It keeps a megabyte in a file. For a short urgent post it gives some of that up, and takes back what the post did not use, so expiry has as much room as before (`ballast.rs`).

**Cost.** A megabyte of disk. Once that is used up, which anyone with the hub's address can bring about, removals are refused until there is room.

**Test.** The story of this name.
