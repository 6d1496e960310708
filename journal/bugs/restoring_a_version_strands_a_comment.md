# Restoring a version stranded a comment, and left a deleted document deleted

**Found by** an independent test of the clients.

**How it showed.** Ann named a version, moved the third item of a list to the top, and restored the version. A comment on the first item, which she had never touched, then said "The text is gone" for good.
Restoring a version of a document that had since been deleted left it deleted, or said that it read so already.

**Cause.** The two texts were compared by their letters, which cannot say whether one item passed two or two passed one. The comparison chose to type the untouched ones again. Nothing asked whether the document was listed.

**Fix.** If that comparison would cut into a line that has the very same characters in both versions, `way_back.rs` keeps every such line, and compares only what lies between them.
A document that the version listed is listed again, under another name if its own is taken.

**Cost.** Planning reads the characters of both versions once more.

**Tests.** The stories `wrong/restoring_a_version_strands_a_comment_on_untouched_words` and `wrong/restoring_a_version_leaves_its_document_deleted`. Their finder saw both fail without the fix.

**Still open.** Forty lists had their items moved and deleted at random, and were restored. Every text and style was right. One of 280 comments was left with no text, on an item of four characters, where six were before the fix.
Seeking a copy at the place that such an item was moved from did not cure it, and was undone. Its cause is not known.
