# Phases, crowded tips, and when a sync is done

## The problem

A session was 26 fields and an epoch 14, mostly flags, and the count of requests decided whether tips were owed. Almost any
message was accepted at any time. Three defects lived there. Tips were cut off at 32,768 and taken as complete, so with
60,000 branches every sync took 145 s. A chain of grants was cut off at 16. And `sync` said "done" after a decline.

## Phases

A session is now a `Conversation`, which knows whose turn it is and never looks at the dossier, and a `Treatment`, which is a
`Member` or an [`Outsider`](outsiders.md). The phase is one enum with five cases, and its open case has a state for each
direction. `Phase::timing` is [the table](../docs/PROTOCOL.md#phases) in thirty lines.

One flat enum for both directions was the first sketch. It needs twelve cases, since either side can finish, or be
declined, first. A third answer besides "accept" and "close" was needed too: a message of an earlier epoch has merely
crossed our tips. So `Declined` now carries its epoch. Before, each decline that was in flight restarted the epoch again.

The code is not shorter than what it replaces, because it also does the rest of this page and the next two. No statistic
steers it: those are in a struct that only `progress` reads.

The simulator found one mistake at once (seeds 1,365 and 1,571). A peer that dials several others asks only one for everything,
and relies on offers and digests from the rest. An outsider is sent no digests, so its half of a duel never came. Outsiders
are now asked for everything as soon as no first copy is under way.

## Tips

| Way | 60,000 equal branches | One branch more |
|---|---|---|
| Name 32,768, and take that as all (before) | 145 s | |
| Name all, in several messages | 1.7 MB each way, for ever (computed) | The same |
| One digest for a crowded log, and probes if it differs | 32 bytes (computed) | 1.7 MB each way (computed) |
| **Up to 32 digests, by first byte of id** | **3.7 kB for the whole sync** | **98 kB** |

Essential tips and excluded ones are summarised apart. Excluded work differs between peers for ever, once each has filled its
allowance with something else, and it would otherwise spoil every digest. A differing digest costs nothing by itself: a branch is
probed only when something on it is about to be sent, and `no_room_for` says beforehand whose junk will not be. With two full and
different allowances, a small sync took 1,676 bytes against 1,650 in peace.

Believing that a peer holds less than it does is always safe, and costs only duplicates. That is why no case needs to be exact.
A peer that has one branch of a log which is crowded on the other side sends that branch needlessly, once.

Closed dossiers still compare a digest of *all* tips, so two with different junk are loaded to find that they agree.

## Done

Comparing digests after a catch-up fails whenever someone is typing. Waiting for a quiet second would add a second to every
sync. So Flushed and Stored carry the digest, with a flag for "I have had news from elsewhere since my tips". Without the flag
on either side, the later of the two digests must equal ours. With it, we rely on every pack having been taken.

A mismatch, or damage, is believed only the second time. The catch-up itself may have mended the damage, or made excluded
work count, and then one more round trip finishes it.

## Long chains

A hello may now be 4 MiB, which is some 20,000 grants. A stranger still gets 80 KiB read, because the rest is read only if
that much is a genuine chain, checked from the create and abandoned at the first forgery. A message that continues the chain
would need no limit at all, but it needs another phase, in the host as well as the replica.
