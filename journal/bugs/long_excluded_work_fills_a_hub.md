# Long excluded work filled a hub, and was posted after every report

**Found by** an independent test of [the fix that passes it on](excluded_work_reaches_no_backup_through_a_hub.md), which caused both.

**How it showed.** A hub had 0.6 MB of room. Ann posted 2 MB of Dee's excluded work, and from then on her edits were refused. And where Ben had set such work aside,
Ann uploaded it again after each of his reports.

**Cause.** The room that a page told of was the poster's quota, and not the hub's. And a report never names what is set aside.

**Fix.** A page says whether the hub is seven eighths full or its disk is low, and such work is then not posted. Heeding a refusal would not do, since a hub takes the post that overfills it.
The mailbox's record says what was last left for which members, and that is not posted again for 30 days, or until the hub loses its disk (`long_work.rs`).

**Cost.** A byte in each page. A nearly full hub carries only 450 kB of each author's excluded work, as before. A spoilt parcel of such work is not replaced for a month.

**Test.** The stories `stops/excluded_work_fills_a_hub_and_stops_all_edits` and `stops/excluded_work_is_posted_again_after_every_report`, and `long_excluded_work_is_not_posted_after_every_report`.
