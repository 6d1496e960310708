# Upgrades that come one laptop at a time

**The problem.** A program of another protocol was refused in the TLS handshake, before any key was proven. A user learnt of it only by asking for a sync, and was not told which side was the older.
Nothing optional could be added to a protocol either, since an unknown frame ends a stream.

## Who is older

| Option | Verdict |
|---|---|
| Read the caller's protocols from its first packet | It shows no key, so it cannot say whose program it is. Anyone can forge it. |
| Finish the handshake on a spare protocol, and exchange numbers | It needs a message format that can never change, and a round trip |
| Accept `tideline/8`, and close with a reason | 0.3.0 would lose its own words for a different version |
| **Two spare names, `newer-than/N` and `older`, of which the listener picks one** | Chosen. The choice is the answer, TLS protects it, and both sides learn it with keys proven. It adds 37 bytes to a call. |

## Abilities

They were first put in `Hello`. But a closed dossier's stream is parked after the hellos, and its session never sees one, so cursors would have been lost there.
Tips reach every session, so they carry the bits, at one byte. It also spares a closed dossier its colleagues' cursors. Only cursors are optional so far.

**What this cannot do.** A new kind of operation still needs a new protocol, since a peer that cannot read one gets nothing that follows it. A later program may go on offering `tideline/9` for as long as it signs none.

## From 8cb064d4

Played once with that commit's own program, on loopback: two laptops and a hub, upgraded in the order Ann, hub, Ben, with edits at each step.

| Step | What was seen |
|---|---|
| Ann | With no sync asked for, her status named Ben and the hub as older |
| The hub | Ann collected what the old Ben had left at the old hub. Ben's `status` and `sync` said that the versions differ. |
| Ben | His unsent edit was at Ann's when first looked for, 1.5 s after his start, and hers at his |

In CI, `last_release` does the same from that release's stored homes and hub, and `versions` meets stand-ins for the last protocol and the next. No hub of a later protocol has been played.
