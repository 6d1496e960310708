# A killed `bundle write` left a hidden copy

**How it showed.** The stick looked empty, and a hidden file on it had the text.

**Who found it.** An independent test of an earlier build.

**Cause.** The draft had a name before it was whole.

**Fix.** A bundle or a fetched exhibit is written as a file with no name, and is linked in when whole.

**Cost.** FAT and most network drives have no such files. There, and for exports, the hidden draft remains until the next write to that folder.

**Test.** The story `access/killed_bundle_leaves_a_hidden_copy`.
