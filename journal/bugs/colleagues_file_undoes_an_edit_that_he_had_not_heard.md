# A colleague's file undoes an edit that he had not heard of

**Found by** an independent test of the clients.

**How it shows.** Ann and Ben each make an edit while apart, and he exports. She later imports his file in her own export, which undoes her edit in silence.

**Cause.** The search for undone edits goes back in order of arrival, and stops at the first that the file has. That is his.

**Fix.** Each person's edits are traced back, as far as one that the file has, or that the author of such an edit is recorded to have seen. The file is then compared with the version that lacks the rest.

**Cost.** Deleting the whole of anyone's latest passage in a document can now need `--undo-later`. Before, only the last to arrive did.

**Test.** `a_colleagues_file_that_has_the_last_edit_to_arrive_may_lack_an_earlier_one`. The story `lost/colleagues_file_undoes_an_edit_that_he_had_not_heard`.
