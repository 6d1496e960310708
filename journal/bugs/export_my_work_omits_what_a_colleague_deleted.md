# Export my work omits what a colleague deleted

**Found by** an independent test of the clients.

**How it showed.** Ann deletes Ben's sentence, and then removes him. His "Export my work" lacks the sentence, and does not say so.

**Cause.** tideline editor/own_work.rs reads only the characters that still show.

**Fix.** It also gives the characters that only others have deleted. They were first put among the others, which an independent reading showed could join two figures (`wrong/export_my_work_joins_two_figures`). They now stand apart, under a label.

**Test.** The story `wrong/export_my_work_omits_what_a_colleague_deleted`, which failed before.
