# Named versions were listed in another order on each laptop

**Found by** an independent test of the editor.

**How it showed.** Two people named versions "Final" while apart. The first in Ann's list was the second in Ben's.

**Cause.** The list went by the order of arrival. So did the choice among authors when any list was cut short.

**Fix.** Versions go by the longest chain of namings behind them, and then by id, so each follows those that it holds. Authors take their turns by key.
Claimed times would not do, since they are unsigned and differ between laptops. Nor would a version's size, which an exclusion can shrink.

**Cost.** Versions that were named apart are not in the order of their dates.

**Test.** `agreement::versions_are_listed_in_one_order_everywhere_and_each_after_those_that_it_holds`, and those of `sharing.rs`.
