# What changed forgot an exclusion after a restart

**Found** by an independent test of the editor. An exclusion turned a 900 that Ben had read back into 400. Once that work was set aside, the document was no longer listed.

**Cause.** A bookmark dropped each tip that was not loaded, and with it all of that author's work.

**Fix.** Bookmarks are read through the [timeline](../positions.md), which loads set-aside work that counted at one of them. They also name the ends of what counts, so later ones need no loading.

**Cost.** Until the change is marked as read, each listing loads that work.

**Test.** `positions::what_changed_is_the_same_once_work_is_set_aside`.
