# A renamed exhibit outlived its exclusion

**Found** by an independent test of exhibits. A removed editor's file stayed on the list because a colleague had renamed it, and was said to be hers.

**Cause.** A renaming was the same setting as an attaching, and any that counted made the exhibit exist.

**Fix.** Only a setting that replaces none attaches a file. Any other states just what differs from the one that it replaces. New kinds of setting would have done the same for new edits, but not for stored ones.

**Cost.** The bytes are the same and their meaning differs, so it needs protocol 8. Such an exhibit moves to the excluded work, and can be restored.

**Test.** `exhibits::no_act_but_a_restoration_adopts_an_excluded_exhibit`, in the core's checks.
