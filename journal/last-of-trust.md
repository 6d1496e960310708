# What is left of trust

[Proofs](proofs.md), [slips](slips.md) and [disk keys](disk-keys.md) left a dozen known issues narrowed. Each was looked at again for a fact that could be recorded, or a wait that could stand in for a guess.

## Fixed

### The only copy of a removal

A log that lost a removal kept its proof, which is only a notice. Its subject was cut off and still a member, so they never converged until an admin repeated it, and [a storm could fail by that](audit.md#a-drill-that-no-longer-lost-its-removal). Seed 20 of `make audit` did, when an admin lost her log 0.6 s after a removal.

| Option | Outcome |
|---|---|
| Have the audit's recorder repeat such a removal | That mends the test, and a person must still act |
| Sign it afresh unasked | It would keep other work than its author was shown |
| Keep the operation's links with its proof | It cannot be applied without the unsent typing that it follows, which is lost with the same log |
| **Keep what a colleague would have been sent** | Chosen: the operation [bare](relaying-bare.md), with its author's backlog and the last 6 KiB of anyone's work. The code that makes, holds and applies those is all there. |

The packs go in the first of the proofs' two records, so no write is added. They come to 48 KiB at most. In a ledger of over 1,024 operations they hold no edits, since listing the removals that those heed took a save past its bound in the corpus of costs. A removal that follows more unsent work than a bare pack holds is still stranded, which is the limit that any lost disk has.

### Word that a full hub pushes out

The poster's slip outlives it and names the removal, but [holding text back on that](breaking-trust.md) would have let any member stop everyone for good. A restored home has the same doubt, and already a wait that no one member can
prolong: it ends with two colleagues, the removal itself, or the user's word. The laptop now begins that wait, once for each loss. A liar can cause it only for someone whose parcels have expired unread.

Where the slip is gone too, nothing tells a removal from text. To wait after every unnamed loss would stop each newcomer, and everyone who comes back to a wiped hub. That is stated as a limit.

### A vote with no peer running

It was left out because commands work offline. They still do: the command listens just far enough to call the trustees and hubs, as `sync` does, and goes on after two seconds whoever has answered.

### A peer that starts beneath a closed volume

An empty mount point is byte for byte the place for a first home, so the fact must be kept outside the volume.

| Option | Outcome |
|---|---|
| Make no home unless asked | Every first command in the guide would need a flag |
| Look in `fstab` and `crypttab` | gocryptfs and VeraCrypt are in neither |
| Remember each home's path | Whoever deletes a home could not begin again there |
| **Remember each mount point that has held one** | Chosen: an empty file, named by a hash. It shows someone who guesses the path that a home is kept there, as a service's unit does. |

### Stranded work after a move

Its packs mean nothing in the new dossier's graph, so the new bundle cannot carry them. To carry them as plain passages would have been a second way to list and restore, without exhibits' files.
`bundle write` now writes the earlier dossiers' bundles beside the new one, for as long as anything waits in them.

## Limits

These went to [the threat model](../docs/LIMITS.md), each with its two worlds.

| Case | What was weighed |
|---|---|
| Half a copy from 0.2.0 | Every copy is closed under its past, so half of one is a whole one of an earlier day. Only a sync can tell, and to demand one of every upgraded home would fail honest backups of laptops that are away. |
| A backup after a hub is wiped | To wait for every colleague's report would fail backups for as long as anyone is away. It is no worse off than if they had not yet posted. |
| "Left" at a dropped hub, or for a newcomer | The words already claim only what the hub held. Whether anyone will come is in the future. |
| A lie about a third person's work | Parcels are sealed for their recipients. To believe nobody would have 300 members post every edit. |
| `--since` and a second device | Nothing signed orders the two. Asking always would refuse two stories that rightly go through. |
| An empty backup of 0.2.0 that 0.3.0 opened | 0.3.0 wrote the records of an original into it |
| A virtual machine's last five seconds | Its clock and its random numbers go back with it, so even a salt on every keystroke, at 19 bytes each, is sure only where the machine is told of the restoring |
| A proxy that fails | Never to go round it serves the removed, and to hold all text until it is mended stops every laptop that has left the office. The proxy's scheme is the user's word on which she needs. |
| A freed exhibit | Word of it cannot reach someone who is away. The list now says whose word is old. |

## An exhibit in transit

This had never been attempted. A new connection sends 256 KiB before it hears anything, and through a relay all of that arrives. So the first flight was cut to 16 KiB, and both programs were tried three times
in the set-up of `access/removal_does_not_cut_off_a_relayed_exhibit`, with `revoke` begun as the first 20 kB arrived. The machine was busy.

| First flight | Reaches her after the removal, on an uplink of 0.5 Mbit/s | Fetching 200 kB by the relay, at a round trip of 600 ms |
|---|---|---|
| **256 KiB** | 272, 215 and 204 kB | 3.7, 3.7 and 3.6 s |
| 16 KiB | 117, 116 and 100 kB | 4.5, 4.4 and 4.4 s |

It halves what follows, ends nothing, and costs every member round trips, in each catch-up too. It was not kept.

To encipher each segment, and send its key only once it has arrived, was weighed and not built: the key is then what is on its way. Whatever makes a byte readable is sent while she is a member and arrives later, so some always
follows a removal. None of it is more than a quicker line would have given her before, and all is of a file that she was entitled to. It is a limit.
