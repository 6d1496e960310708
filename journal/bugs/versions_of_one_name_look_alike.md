# Two versions of one name looked alike

**Found by** an independent test of the editor.

**How it showed.** History offered "Final" twice.

**Cause.** Only the name was shown.

**Fix.** Namesakes show their author and the start of their id.

**Cost.** None.

**Test.** `testing/stories/run wrong/versions_of_one_name_look_alike`
