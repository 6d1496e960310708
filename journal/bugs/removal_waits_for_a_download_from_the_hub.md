# A removal waited for a download from the hub

**Found by** an independent test of the core.

**How it showed.** Ann came online at 8 Mbit/s, removed Mal, and quit ten seconds later. A colleague's 24 MB import was still coming, so the removal was never left, and Mal collected Ben's next text.

**Cause.** A visit posted nothing until it had collected everything.

**Fix.** Before each fetch, a visit leaves word of any removal of the user's that is not there yet. That word holds no text, so it need not wait for other removals to be heard. It claims to serve nobody, so the ordinary post still follows, and a refusal does not stop the collecting.

**Cost.** One more small post in such a visit. A removal that is signed during a fetch waits for that one fetch, which is at most about 6 MB.

**Test.** `a_removal_is_left_before_a_colleagues_import_is_fetched` in the mailbox simulator, and the story of this name.
