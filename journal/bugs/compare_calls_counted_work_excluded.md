# Compare called counted work excluded

**Found by** an independent test of the editor.

**How it showed.** Between two versions that were named apart, a figure read "by Ann, excluded", though nobody had been removed.

**Cause.** The page took whatever the later version lacked for excluded.

**Fix.** Each run says whether an exclusion is behind it: whether both versions hold its edit, and only one counts it.

**Cost.** None measured.

**Test.** `testing/stories/run wrong/compare_calls_counted_work_excluded`
