# The removed were not told after six newcomers

**Found by** an independent test of the hubs.

**How it showed.** Once an admin had left six first copies at a hub, the people whom she removed that day were not told, and wrote on.

**Cause.** Word to a former member was rationed as a repair, and so stopped at half of her quota.

**Fix.** The word goes until a sixteenth is left. Only their readable past stops at half.

**Cost.** None.

**Test.** `alarms::the_removed_are_told_though_first_copies_have_used_most_of_the_admins_quota`.
