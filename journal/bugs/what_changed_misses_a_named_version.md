# What changed missed a named version

**Found by** an independent test of the editor.

**How it showed.** A colleague named one, and the page had nothing.

**Cause.** It looked only for the older of the two settings that name a version.

**Fix.** It looks for both.

**Cost.** None.

**Test.** `testing/stories/run wrong/what_changed_misses_a_named_version`
