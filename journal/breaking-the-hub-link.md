# Breaking the hub link

Someone who wrote neither [the link](hub-link.md) nor [the rules for crowds](crowds-at-hubs.md) read both against the traps of their designs, and then tried them on real peers and hubs.
Each figure is one run of a debug build, on a crowded machine.

## Three leaks, with one cause

A laptop with two partners left its visits to "the company", and spread its wait over all the members. But most members are away, and the two partners can be the person removed and her friend.

| Story, in `access/` | Members | What happened | Now |
|---|---|---|---|
| `laptop_in_company_hears_late_of_a_second_removal` | 154 | Ben heard of one removal after 6 s, and took it for the reason of the next alarm. That allowed a second for each member. The second removal was his partner's, and she read what he typed 10 s later. | Everyone answers an alarm within a second. The guess at its reason is gone. |
| `laptop_in_company_does_not_heed_a_new_admin` | 65 | A hub pushes only the alarms of those whom a laptop has named, and only a visit names them. Ben learned of a new admin from a colleague, did not visit, and was not told of her removal of his partner. | A new admin counts as an alarm. |
| `company_keeps_a_colleagues_removal_from_the_hub` | 36 | An admin who could not reach the hub gave her removal to three who could. After 90 s it was not there. | It waits no longer in company than alone. |

**The cost** is a visit to each hub by each online member for each removal, and at times a second. The fleet was not run again. When those visits were first dropped, together with another change, it saved
[15 s of the peers' 578](crowds-at-hubs.md#what-each-step-gained), and no time that stood out from the noise.

**What lost.** Asking only for word at an alarm moves no cursor, so each later alarm would fetch the same parcels again. Holding text back until the visit would let a hub stop everyone.

## What held

| Tried | Result |
|---|---|
| Six authors of eleven members post side by side for 45 s, while the hub is killed 30 times, some of them after being frozen | All 840 edits that `sync` called left reached a reader who came last, once each |
| An author types in company, and stops; is killed, and her partners stop; has her partners frozen; is killed with them | The hub had it at her stop; at theirs; after 8.8 s; and 0.7 s after her return. "Left" was never said early. |
| Nine newcomers, and a shared first copy of 0.8 MB, with a reader among them, a wiped hub and one rolled back | Each got the whole text |
| A newcomer is removed before he has collected that copy | He is told so, and gets no later text |
| The copy's first parcel expires 26 days after a newcomer's label | Her `join` says that no copy is waiting, and succeeds after the admin's next visit. So a shared copy can last a week less than one of her own. |

## Only read

- A post is answered and its alarm pushed after the group's commit, and a reader's alarm and page come from one transaction.
- The roll tells only of those who seek the caller too. A removed person who is present delays a first visit by three seconds at most, and neither word nor the gate waits for that.
- Word opens no gate while a label names a removal whose past is missing.
- **Word is weaker than a visit in one corner.** The stages of a history with over 1 MiB of permissions are not urgent posts. If their poster is cut off before the last, word has nothing of a removal in an earlier one, and the gate opens before the visit has read it. This was not played.

Not tried: an overloaded hub, a cut in its power, and a pool. Hubs and parcels of 0.3.0 were left to the stored ones in `last_release.rs`.
