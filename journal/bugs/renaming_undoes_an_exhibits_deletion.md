# A renaming undid an exhibit's deletion

**Found** by an independent test of exhibits. Ann deleted twelve exhibits while Ben renamed them. About half came back, and the rest lost his names.

**Cause.** Name and deletion were one value, and the last writer won.

**Fix.** Each is [decided by itself](renamed_exhibit_outlives_its_exclusion.md), and `View::plan_exhibit` plans every change.

**Cost.** An exhibit that came back in this way is deleted again, and can be put back.

**Test.** `exhibits::every_concurrent_pair_of_acts_keeps_the_effect_of_each_that_counts`, in the core's checks.
