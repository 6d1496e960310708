# A hub that answered just within the patience held up each post, while members kept coming

**How it showed.** In an attack on [slow_hub_is_awaited_before_every_post](slow_hub_is_awaited_before_every_post.md). With a grant every few seconds, each post to the quick hub waited about 25 s for the slow one.

**Cause.** News of a member makes every hub's last word too old. A hub was given up for the round only if a single wait used all of the patience.

**Fix.** Each hub has one allowance of time for a visit, or for a `sync`, and every wait for it comes out of that (`PatienceLeft`).

**Cost.** Once it is spent, the rest of that round's posts go without that hub's word. The next round waits anew.

**Test.** `hub_abuse::the_posts_of_one_sync_share_the_patience_though_members_keep_coming`, which failed before.

**Attack.** By another engineer's reading, and a run of its test; no new experiment was made. Hubs that are slow at the same time spend their allowances together. Several that take turns can each spend their own, but only an admin can list them.
A silent hub costs each post half a second, which does not come out of its allowance.
