# What changed hid a figure that went to another column

**Found by** an independent test of the clients.

**How it showed.** Ben deleted 900 under Paid, and typed it under Owed. It was shown as unchanged, between two changed blanks.

**Cause.** A difference in spelling replaces the edits whenever it is shorter, and two tabs are shorter than the figure twice.

**Fix.** It may not change more tabs than the edits did.

**Test.** The story `wrong/what_changed_hides_a_figure_that_changed_column`, which failed before.
