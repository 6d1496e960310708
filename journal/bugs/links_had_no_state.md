# Links had no state of their own

**Found** by an independent test of 0.4.0, in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| After Ann restored a backup, a guest whom she had approved was told that someone else had used the link | A void link was recorded as used by its maker, and that was preferred to an asker who was a member | A link is open, used, withdrawn or void. A void one still hears requests, and a member is answered first. Anyone else is told that it is withdrawn. |
| Withdrawing a spare link turned away the guest who waited with another | Links were named only by their guest, and "unused" meant "not approved" | A name takes back the links with which nobody waits, if there are any. The editor's button beside a request names that request's key. |
| With the hub stopped, each link added eight seconds to `requests` | Each link dialled in its turn | All of them give up once every hub has been silent for as long as one dial |

**Cost.** None. The record's bytes are as they were.

**Test.** The stories `wrong/approved_guest_is_told_that_another_used_her_link`, `wrong/withdrawing_an_unused_link_turns_away_the_guest_who_waits` and `stops/stopped_hub_stalls_requests_for_each_link`.
