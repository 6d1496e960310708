# What changed called an opened document new

**Found by** an independent test of the editor.

**How it showed.** It said "It is new to you" of a document that its user had read, and showed no change.

**Cause.** The home knows only what was marked as read, but the page spoke as if it knew what was opened.

**Fix.** The page says what is known: that the document was never marked as read, so that all of it is unread. It still shows no comparison. Taking a first opening for a reading would hide a figure further down that nobody scrolled to.

**Cost.** None.

**Test.** `testing/stories/run wrong/what_changed_calls_an_opened_document_new`
