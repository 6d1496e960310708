# Keeping all exhibits passed over colleagues who were online

**Found by** an independent test of exhibits.

**How it showed.** In an office of twenty, many were still missing after a minute.

**Cause.** Only members who happened to be connected were asked.

**Fix.** If those lack something, its attachers are dialled, and in later rounds the other members, 64 at a time. A tour that is in vain is repeated after five minutes, or when another exhibit is missing. A manual peer dials nobody.

**Cost.** While an exhibit is to be had from nobody, a laptop that keeps all dials each member once in five minutes.

**Test.** `testing/stories/run stops/keep_all_passes_over_colleagues_who_are_online`
