# A hub that was dropped for dawdling went on holding everyone up

**How it showed.** In an attack on [change_of_hubs_leaves_a_member_behind](change_of_hubs_leaves_a_member_behind.md), which brought it. While any member was away, the dropped hub could hold up each `sync`, each round of posts and each new network for 30 s, and no admin could end that for 30 days.

**Cause.** A former hub had the same patience as a listed one.

**Fix.** It has 5 s.

**Cost.** If a removal waits only at a dropped hub that takes longer than that to answer, text may be sent before the removal is heard.

**Test.** `hub_abuse::a_hub_that_was_dropped_for_dawdling_holds_up_a_sync_only_briefly`, which failed before.

**Attack.** Another engineer froze a dropped hub that was still in use, and timed real commands with and without a running peer. `sync` took 6 to 7 s, `requests` 5 to 6 s and `status` no time. With the listed hub dead too, `sync` failed in 10 s.
`approve` with no peer running took 28 s, since it makes four rounds and gives the dropped hub its 5 s in each. Nothing hung, and that was left as it is.
