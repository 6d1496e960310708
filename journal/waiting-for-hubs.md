# Waiting for hubs

[The fourth run of 40,000](where-the-time-goes.md#what-stands-in-the-way-at-the-end) left six laptops that sent nothing for a minute. In the fifth, 1,700 gates were shut six seconds into the rush, and a hub's reads waited 1 to 4 s while most of its cores were idle.
The figures here are from five cores of a machine with a load of 60 to 150. Each is of one run, unless it says otherwise. Counts are sound, and times are rough. **None of this has been run at full size.**

## The gate that stayed shut

Word of removals was meant to open a gate without a visit. It gave up in just the dossiers where a visit is longest.

| Why | Now |
|---|---|
| Word concluded nothing unless it fitted one page of 256 KiB, in which each removal counted with its bodies, once for each poster. With 110 members and a handful of removals it had 138 kB. | An `Inquiry` reads page after page, and bodies no longer count |
| Nor if a body was too long to come with its label, or a colleague brought the removal a moment later | It fetches what is lacking, the latest first, and looks again whenever the ledger grows |
| A laptop that had never read the mailbox asked only in a gap between its visit's requests, and only once | It asks at once, and again whenever a question breaks off |
| Word shared a lane, the readers and the leases with first pages of a megabyte. It could go to the writer too. | It has its own of each, and never goes to the writer |
| The visit's long replies then kept the gate shut beyond 30 s, as the rule for thin lines says | Unchanged. Word no longer needs that visit. |

| Ben has never read a mailbox with 71 removals. His work reaches a colleague after, s | Before | After |
|---|---|---|
| The hub's writer stands still | Over 25 | 0.3 |
| 450 parcels of 6 kB come before the last removal, on 0.4 Mbit/s | **59.7** | 13.8 |

The second is the minute of the full run, with a thin line in place of a slow hub. That the six laptops had this cause is an inference: all three dossiers were full ones, and their records say no more.

In a fleet of 130 with two hubs, word took 5.8 MB where it took 10.8, and none of 251 inquiries ended in doubt. The laptops ask 772 times where they asked 211, and half of the answers have 42 bytes.

Two more ways to lose an answer are closed: [a link that dies while it is owed](bugs/lost_word_is_awaited_on_a_dead_link.md), and [a hub that is full](bugs/full_hub_breaks_off_visits.md).

**Read, and found sound:** each wait for a lease or a load ends when the dossier opens; a session's new clearance cannot be lost to an older stream; relayed packets never counted as a reply; the gate is looked at every 20 ms, so no wake-up can be lost.

## What a dead or late hub does to others

Once a laptop has read a hub, its gate stays open. No edit, alarm or lost link shuts it: only a new network does, or 4.8 s of standing still. The fifth run agrees, with 211 shut gates of some 50,000 at the peak.
So the peak's tail is not the gate's. A returning laptop waited in three places:

| It waited to receive | Before | Now |
|---|---|---|
| For a silent hub, though the other had been heard | 1.5 s, or 4 if its port accepts connections | 0.5 s. Sending waits as before. |
| For both hubs' backlogs | Up to 3 s | For the first that comes |
| For the backlog of a hub that had answered with its alarms, and was late with the rest | 3 s | Until it has been silent for 0.7 s |

On loopback, the first fell from 4.04 to 4.07 s to 0.55 to 0.59 with a frozen hub, and from 1.55 to 1.61 s to 0.54 to 0.59 with a dead one, in three returns each. The others were not timed by themselves.
**The first has a cost.** Someone whose removal is only at the silent hub is told which operations the laptop holds after 0.5 s. He got those, and the text, a second or a few later anyway.

**Not built:** receiving at once, while a hub says that a removal is waiting. That would show the names of the tips to the very person removed.

## The hub's one writer

The fifth run's own metrics showed it. Whenever reads were waiting, the writer was busy for eight seconds in eight. In the rush it stored 60 posts in that time.
A read that names a new audience must be noted, so it went to the writer, which then made its whole page. That is every first visit, and everyone's next after a removal. So was the page of each post.

The writer now only writes, and a reader makes the page afterwards. The audience is still durable before the reply, and so is the post.

| A fleet of 170, seed 43, one hub's profile | Before | After |
|---|---|---|
| The writer's share of the samples of writer and readers | 64% | **28%** |
| The share of its own work that was pages | Half | None |

In a rush nearly all of its work was pages. What is left is a third for storing, mostly new keys, and a tenth each for the commit and the noting. A post now takes one more turn at a reader.

*A wrong guess:* that the death of one hub had raised the reads at the others fivefold. It fell in the same seconds as 726 removals, and each of those has every member visit both hubs. That is by arithmetic, and was not tried apart.

## The benchmark of 20,000

It failed for want of files. A hub takes as many links as it may open files, less about 600, and the limit was 20,000. With a limit of 2,000 and 1,900 laptops it fails with the same words. It now says so before it begins.

## What lost

**Putting off address discovery while a crowd waits for its links.** That is 26% of a restarted hub's processor, and the largest entry. The handshakes of the links are 16%, writing to sockets 14% and the mailboxes 6%.
With 6,000 laptops on two cores, 99% had heard in 11.4, 8.2 and 5.8 s before, and in 11.6, 8.0 and 7.7 s after, at 2.4 to 3.4 ms each either way. The laptops ask again, and their one starved process sets the pace. It was taken out.

## What stands in the way

| | The measurement |
|---|---|
| A restarted hub still takes about 3 ms for each link | The figures above. No function has 4%. |
| Word concludes nothing where parcels have expired unread, or a stranger has left an urgent parcel | By its rule. That gate waits for the visit, as before. |
| Each removal has every member visit both hubs | 1,200 to 1,850 reads a second at each hub of the fifth run, against 300. An inquiry could answer an alarm, if its cursor were kept. |
| A first visit in a rush fetches packs that a colleague is about to bring | Seen in the work on returns, and not taken up here |
| A page of over 1 MiB is made for the link, referred, and made again for a dial | Not measured. No page of these fleets was so long. |
