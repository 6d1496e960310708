# The demonstration sometimes failed its first claim

**How it showed.** `make demo` failed "all five hold the same dossier" once in 280 runs.

**Cause.** It synced every guest but Eve, and then compared digests at once. A first copy may be complete before the edit that names her has come.

**Fix.** Eve syncs like the others. The claim still allows no waiting.

**Cost.** None.

**Test.** `every_claim_of_the_demonstration_holds`. The failure was too rare to reproduce here.
