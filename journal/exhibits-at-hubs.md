# Exhibits at hubs, and whole folders

**The problem.** A colleague in another time zone could open no exhibit, since a file passed only between two laptops that were on together. And a case comes as a folder, which was refused:
its files went in one at a time without their paths, and the 4,000th cost four times the first. [The rules](../docs/LOCKERS.md) are in the manual. This page has the choices.

## Announcing an upload

| Option | For | Against |
|---|---|---|
| A label in the mailbox for each upload, as first designed | It reuses the mailbox's keys, and its word of removals | Every member reads every label. 5,000 files would add about a megabyte to each return (estimated), wanted or not. |
| **No announcement.** A reader asks the hub for a tag that only holders of the edit can work out. | An idle or returning laptop asks nothing more | The hub must hold the keys' wraps itself, and a reader learns what is there only by asking |

The same went for files that have expired. A Report that asks for them is read by everyone, and a daily poll by posters is still a poll. So the hub keeps a want, and pushes it to the few whom it names.

## Keys

A fresh random key for each upload must be remembered in order to resume, and wrapped for 300 people 5,000 times. A key for each audience, as parcels have, shuts newcomers out, and restarts a long upload at every grant.
So a key lasts **from one removal to the next**, and any member may wrap it for a newcomer. The admin who lets someone in is awake, though the poster may not be.

That opened a hole on paper. A hub that hides a removal from Ben could tell him that its subject lacks a permit. So the label names the removals, and Ben gives no permit without them.
It names the former members too, since a bar from a moved dossier is no removal.

The first design had refusals that nothing undoes. One person on his way out could then have had everything uploaded again. Now the poster's word voids his, which gives her nothing that a fresh upload would not.
A list of up to four refusers for each permit was dropped on paper: his own made-up keys could fill it and then withdraw. A seconded refusal is final instead.

## Room

Pushing out whoever holds most, as mailboxes do, would make "left at the hub" untrue for someone who is asleep. So a locker refuses, and the shares for keys, networks and new keys bound a flood in advance.
The price is that one person can fill three eighths of a hub for a month.

## The line

Priorities end at the sender. CUBIC keeps the router's queue full, and a keystroke [waited there](exhibits.md#measured) for up to a round trip. A locker's connection carries nothing else, so its window can
aim at a short queue instead, as LEDBAT's does.

`bench exhibits-at-hub`, one run each, on a machine with a load of 100. A share counts the files' own bytes, from the start of `attach`, or of the fetch.

| First version | Share up | Share down | A keystroke at the median, in ms: quiet, leaving, fetching |
|---|---|---|---|
| Office, 1,000 files of 250 kB | 74% | 86% | 58, 72, 72 |
| Hotel, 100 of 250 kB | 77% | 85% | 91, 96, 102 |
| Field, 2 of 1.5 MB | **26%** | **48%** | 322, 326, 321 |

The wrong guess was that the two controllers would compose. [The filter](congestion.md) takes a loss for congestion if there is a queue, and this window keeps one on purpose, so every random loss on the field link
shrank it. A queue now counts only where losses came before any wait did. The line also stood idle while each batch was proved, which a second connection now does.

| With both changes | Share up | Share down | The keystroke |
|---|---|---|---|
| Office, 5,000 files of 250 kB | 86% | 91% | 46, 72, 72 |
| Hotel, 80 MB | 91% | 93% | 82, 107, 106 |
| Field, 2 of 2.5 MB | **77%** | **51%** | 326, 447, 362 |

The transfers differ in length too, so the two tables do not isolate either change. Since these runs, the window grows faster after a burst has ended its first growth, which only its model has measured: 86% to 91% of a long line.


## Folders

| Change | Why |
|---|---|
| Settings are indexed by a hash of the exhibit's name | Learning whether one name was free sorted them all |
| 128 files share one signing, one record of spare keys and one sync of their folder, and 16 are synced at once | Each had six waits for the disk |
| A file is compared with its namesake by encrypting it under that one's key | It needs no hash of the plaintext in the graph, which would show equal files, and no copy of the exhibit |
| Holders are kept in memory, and a long folder of blobs is listed once for each change | Each fetched file rewrote the record of all holders, and each status listed every blob |
| The tree is sorted once for each change, and sent a folder at a time | The page read every exhibit every 0.7 s |

With 50,000 exhibits, each 4,800 more took 5.3 to 7.4 s from first to last, a folder was listed in 30 to 110 ms, and a filter showed its result in 0.3 s. The first listing after a change took **4 s**, beside two others that did the same sort. That is the `dev` build on a busy machine. No change was timed alone. A file that differs from its namesake is left out and not numbered, since a second run could not tell which numbered one it had become without comparing it with each.

## What stands in the way

- **Short transfers miss 80%.** A call takes a handshake, five requests and a visit to the mailbox before its first byte, and then the window must grow.
- **The field link's download gets half the line.** Why was not traced. Its 5 MB need only 20 s, and each round trip of the start takes 0.6.
- **A keystroke still waits** the 20 ms that the window aims at, and longer on a thin line.
- **Just after its holder has vanished,** a fetch tries her for about 15 s before it turns to the hub.
- **A fetch from a colleague still fills the queue,** since it shares its connection with edits, and a window belongs to a connection.
- **A hub that only the relay reaches** gives each caller 32 Mbit/s, and all such callers count as one network.
- **Beside a download that keeps the queue full,** a transfer keeps only 8 kB in it, and is slow. That was reasoned, and not measured.
- **A colleague's deletion** takes a file from the hub only at its poster's next call, or after 30 days.
- **The editor saves one file at a time.** A folder comes out by the command line.
- The simulator and the audit know nothing of lockers.
