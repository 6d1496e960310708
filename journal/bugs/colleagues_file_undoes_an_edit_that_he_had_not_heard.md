# A colleague's file undoes an edit that he had not heard of

**Found by** an independent test of the clients. It is open.

**How it shows.** Ann and Ben each make an edit while apart, and he exports. She later imports his file in her own export, which undoes her edit in silence.

**Cause.** The search for undone edits goes back in order of arrival, and stops at the first that the file has. That is his.

**Test.** The story `lost/colleagues_file_undoes_an_edit_that_he_had_not_heard`.
