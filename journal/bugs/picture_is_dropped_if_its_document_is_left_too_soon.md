# Picture is dropped if its document is left too soon

**Found by** an independent test of the clients.

**How it showed.** Ann inserts a picture, and opens another document while her peer is slow to take it. The usual notice of success comes, but the picture is in no document.

**Cause.** web/src/editor/transfers.ts `addPictures` dispatches to a view that has been destroyed, whose writer has ended.

**Fix.** She is told that it did not go in, and where it is. So is someone who drops a file.

**Test.** The story `wrong/picture_is_dropped_if_its_document_is_left_too_soon`, which failed before.
