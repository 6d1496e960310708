# What changed passed over a draft that was deleted unread

**Found by** an independent test of the clients.

**How it showed.** Ben wrote an offer, mentioned Ann on it, and deleted it. She marked the rest as read. When he brought it back, she was shown none of its words or comments.

**Cause.** Nothing is said of a document that came and went, and marking as read moved its bookmark on all the same.

**Fix.** The bookmarks list such documents. One that is listed again is all unread. To leave it at its old bookmark would have every later survey read all that has happened since.

**Cost.** Only 4,096 are remembered, and none from before this release.

**Test.** The story `wrong/what_changed_hides_a_draft_that_was_deleted_unread`, which failed before.
