# A crowd at its hubs

## The problem

Two hubs made a fleet of 200 on four cores collapse: an edit reached everyone after 71 to 92 s at p99, where it took 9 to 13 with no hub, and 15 dossiers of 16 still differed at the end.
The hubs were nearly idle. The laptops were busy with what they had all decided to post, and then with reading it. A log of each request showed five causes:

1. At an empty hub everyone posted the whole history if it was under 1 MiB, asked whether the hub was in use, and answered each other's questions.
2. Each colleague's edit, and each alarm, sent every member to both hubs.
3. Every visit checked every body, credited a label to 150 recipients one name at a time, and saved each recipient's coverage in full.
4. A key was wrapped at every visit that might post, and again for the second hub.
5. **Removing anyone who had ever posted threw away all coverage,** so the whole history was posted again. I had not expected this one, and found it only when the first four had gone.

## What each step gained

`tideline-lab fleet --seed 5 --people 200 --dossiers 15 --full 1 --collaborators 150 --operations 200000 --rate 200 --pace 0.5 --waking-s 30`, on four cores, with the homes in memory.
Each is one run, on a machine that was compiling beside it, so the times are high and vary by a third. The rows are cumulative, and all but the last have the peers and the hub's link as they were before.

| | An edit reaches all, p99 s: morning; peak | A removal at the peak | The rush | Dossiers that differ | The peers' processor, s |
|---|---|---|---|---|---|
| Before | 92; 71 | 31 | 34 | 15 | Full cores |
| Causes 1, 3 and 4, and few visits for edits | 10; 22 | 14 | 37 | 1 | 578 |
| And few for alarms, and a removal apart from its past | 8; 25 | 13 | 35 | 1 | 563 |
| And cause 5 | 4.7; 13 | 8.5 | 28 | 0 | 514 |
| No hub | 8.7; 13 | 6.6 | 20 | 0 | 533 |
| Two hubs, with the standing link, the peers' own changes and 2 KiB of bodies in a page | 2.5; 10 | 5.0 | 28 | 0 | 477 |

The first row's changes were built together, and were not measured apart.

## Choices

**Who posts a backlog.** A random wait alone fails on a thin line: a post takes 20 s there, in which a hundred more volunteer. A wait that grows with the size would keep a lone laptop for a quarter of an hour. A lease from the hub would
need a new request, and anyone could take it. So the first post is a few kilobytes, and its label says that more follows. The mailbox's own order then picks one poster, and only members have a say.

**Reports** were to be spread over an hour by a saved timer. That was not needed: routine ones are chores, and so are spread by the volunteers' wait.

**Alarms.** I first meant to have each alarm name its removal, so that a laptop could skip one that it knew. That changed the wire, to save a visit that is harmless late. A laptop now takes a change of permissions
that it has just heard of as the likely cause, and goes within a second for each member, so someone in the company still goes within about a second. [That leaked](breaking-the-hub-link.md), and was taken out.

**Company** is two connected members, and not two receipts. A connection that is dead costs an author at most ten quiet seconds, and "left" is never said early.

**A removed poster.** Posting again only what he claimed leaves a hole for each of his parcels, and a reader needs a pass for each hole. So coverage goes back to one cut: what all could collect before his first label.

**Keys in the home.** Not built. After a start a laptop unwraps only the keys of those who have posted since, once for both hubs, at 0.2 ms each.

**A removal's past** goes in three parcels whose labels name their own latest operations, so the existing rule, to fetch what is not known, picks the right ones in one request. With 300 grants a recipient fetches under 20 kB.

**The tenth newcomer.** Wrapping the first copy's parcel key again would give a newcomer whatever is later sealed under it, and the same key returns when she is removed again. So a label passes on the key of each body.
A newcomer then costs her admin under 300 kB for a history of 3 MB.

**Waiting for a colleague before a fetch** was built here, and dropped for the wait before the first visit, which also spares the labels and the load.

## What stands in the way

- **Every member still reads every label,** and a returning laptop all those of its absence. With a post every few seconds that is megabytes for three days of a full dossier (estimated), where a colleague sends 120 kB. The gate does not wait for it.
  The cure is a periodic pack and Copy that let a reader skip what precedes them, checked against the slips.
- **A name is 24 bytes.** A Report or a Copy has one for each log, and so has each pack of a first copy. They are not sent as differences, since a base can expire before them.
- **The targets of 2 s, 1.5 s and 8 s are missed.** The four cores are full for most of a run, with hubs or without. Each hub still gets 3,500 requests in it. About 200 posts of notices follow 15 removals, since an author posts one that the hub lacks before her own work.
- **300 who start at once** with two hubs, all on five cores, caught up in 20 s, at 320 ms each. The target is 5 s. In the five seconds after their first start the hubs served 19 requests a second, and relayed 9,000 packets a second. What those carry was not traced.
- **A return with only the hub online** takes 3.7 and 3.4 s on screen, and 2.7 and 3.0 MB, in two trials of `bench whole-laptop --seed 1 --reach hub-alone` on crowded cores. The targets are 2 s and 1.5 MB.
  While a closed dossier's look for news fetched a whole page, which its visit then fetched again, it was 3.3 and 3.9 MB, and 2.8 and 3.3 s.
