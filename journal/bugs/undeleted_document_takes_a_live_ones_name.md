# An undeleted document took a live one's name

**Found by** an independent test of the clients.

**How it showed.** In half of cases, `cat` of "Defence" then gave the old draft.

**Cause.** Namesakes are numbered in the order of their ids, and nothing saw whether the name was free.

**Fix.** The document that comes back is given a free name, by the code that does so for exhibits.

**Cost.** One more operation, if the name is taken.

**Test.** `testing/stories/run wrong/undeleted_document_takes_a_live_ones_name`
