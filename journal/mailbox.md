# The mailbox

**The problem.** Two laptops that are never open together never synced. The only answer was an always-on reader, which holds every
dossier in plain text and is what an adversary would seize. [The design](../docs/MAILBOX.md) is what came of the choices below.

## Whose keys

| Way | A key for 300 | A newcomer who is granted by key alone | |
|---|---|---|---|
| A signed card from each person, with an X-Wing key | 350 kB | Must visit before anyone can seal for them, so `join` needs the admin to come twice | Resists a quantum computer |
| **The Ed25519 key itself, as X25519** | 34 kB | Can be sealed for at once | No cards to spread, store or equivocate over |
| One key for the group, or a tree | | | Replicated state that must follow every duel and lapsed removal |

Only the second was built; the first's size is worked out. One key thus signs and decrypts, as in `age` and libsodium. The price is that a
hub can keep parcels for a future quantum computer, as anyone can keep today's QUIC. Cards could be added later for those who have one.

## What to post

The first sketch had three mechanisms: a shared log, a first copy sealed for one newcomer, and repairs sealed for whoever asked. With 300 members
it fails, because nobody can see that someone else has answered, so everybody answers. Having each member keep their tips at the hub
fails too: 300 lists of 10 kB or more are 3 MB for a returning laptop to read.

So everything is sealed for all members, and a small label says whom it serves. Everyone works out from the labels what each member has been
left, and posts the rest. A first copy, a lapsed removal and a repair are then one case, and large bodies are fetched only by those who lack them.

That lets a member lie: "I have left Ann's work for Ben", over garbage, and each time before Ann looks. Ben's report therefore names whom he doubts.
With that check taken out, the test of it fails.

## Text that is written on notice

An edit links the removals that its author has applied, but not those that are only notices. The first fix had a label name the removals that came
*before* its pack, and excused first copies. That left two leaks, which `testing/mail-sim/tests/mailbox/secrecy.rs` showed by playing every run of parcels that a hub could
choose: a newcomer held the text without the removal, and a colleague who was shown one pack of two sealed it for the person removed. Sessions had the same hole.

| Way | |
|---|---|
| Have the edit link the notice | Changes every id, and text would wait for content that may never come |
| Name only the removals that a pack's edits are not in the past of | Exact, but a walk of the history for each removal |
| Put the notices in every pack | About 90 kB again for each pack of a first copy |
| **Name all the latest removals, and post their notices once** | One rule with no exceptions. A label says which, so those who know them do not fetch the body. |

By itself the rule would wedge a first copy whose latest vote was by a demoted admin, since only live keys' notices are held. A member's label now has them held.

## Hearing the hub first

Peers used to be held back until a whole visit had been collected, for at most 5 s, or 1.5 s if the hub had not replied. That cost every return two round trips
and the taking of a page. It also failed when it mattered: dossiers take turns on one connection, so on the office link the twentieth was never heard in
time, and on the field link one lost packet was enough. A visit could even begin a moment before the network's age was reset, and then did not count.

| Way | Round trips when there is no removal | |
|---|---|---|
| Let peers in once the first page's notices are held | 2, for each dossier in turn | Built, for when there is one |
| Put the notices in the handshake's answer | 1 | They need wraps, and a past that may be in earlier packs |
| Ask for the last urgent serial | 1 | Serials go back with the hub's disk |
| **Ask for a random alarm that each urgent post replaces** | 1, for all dossiers, beside the colleague's own handshake | The hub learns which posts hold removals, as the next audience showed it anyway |

A silent hub cannot be told from a slow one, so a bound remains: waiting for ever would let a dead hub stop two laptops in one room. But a hub that
has answered is now waited for 30 s. `scripts/full/slow-hub.jsonl` has one that takes 7 s over each request, with and without a removal.

## Sharing a full disk

A quota for each key in each mailbox bounds nothing, since both are free, and a full hub refused everyone.

| Way | Why not, or why |
|---|---|
| The hub checks a grant | It would learn rosters and ids, and anyone can found a dossier |
| Evict the key that holds most | A flood of small keys pushes out every real first copy |
| Evict the newest key | The flood then keeps out every later newcomer |
| Charge a key to whoever first addressed it | Keys that nobody has addressed are as free as ever |
| A password for each person | The only real cure, but operators would have to keep a list of 40,000 people |
| **New keys first, then by network, then by key** | Age and addresses are the two things that a flooder must pay for |

## Wrong turns

- **A poster was not credited with what they posted.** Ben then thought that Ann lacked her own work, and left all of it again for her. Eight tests
  on real peers passed, since everyone converged. It was found by a test that counts parcels.
- **Every visit worked out what each former member may read**, which walks the history, before asking whether this laptop need tell them. Ten
  catch-ups in a row, each with one more removal, went from 0.5 to 3.2 s. Now only those with a part in permissions do it, until it has been left.
- **Every member would have uploaded each first copy at once.** An admin now does, and others only after a random wait. That was reasoned, not measured.

## Figures

`tideline-lab bench mailbox` runs a real peer and a real hub in namespaces, on the standard history and difference. The clock runs from dialling until
the laptop shows all that was left and the hub has stored all of the laptop's side. Every trial is checked. These are optimized builds without
link-time optimization, on a quiet 8-core machine and the office link, one run each. Times drift upwards within a run, since each trial adds a removal and 20,000 edits.

| Build | Left in one visit | Left in 300 (`--parcels 300`) |
|---|---|---|
| `0d67e91`, with our own congestion controller | median 363 ms, worst 375, in 20 trials | 644 and 726, in 5 |
| With CUBIC, and small packs taken as one | 426, and 465 at p99, in 100 | 568 and 582, in 10 |
| And the key wrapped meanwhile, and the page opened on two threads | **400, and 445 at p99**, in 100 | 518 and 538, in 10 |
| And a first congestion window of 1 MiB at the mailboxes | 365 and 392, in 20 | **463 and 483**, in 10 |

The target is 500 ms at p99, and three round trips are 240 ms of it. **Many small parcels are the usual case, and the slow one.** Each was admitted and synced
to disk alone, because each has its own poster to charge. Commits that are not synced would make a power cut look like
[damage](../crates/tideline-store/src/log/wal.rs), and gathering blocks in memory would show work that a failed write then loses. So up to 128 packs are staged
as one batch, in which each poster answers for their own work.

I expected that to be enough, and it gave 76 ms. A profile then showed 50 ms of wrapping a new key after the removal, 55 of checking signatures, and 125 from
the request's answer being due until the last of the page had come. The first two now overlap other work. The third was the first congestion window,
since 300 parcels are a page of 370 kB. Leaner parcels would still be about 290 kB, with less padding, so the hub's window was widened. It also sets the pace.

| The mailboxes' first window | Office, median and worst | Field, in 4 trials on a history of 200,000 |
|---|---|---|
| 256 KiB, as between laptops | 519 and 528 ms, in 5 | 6.4 to 7.1 s |
| 512 KiB | 485 and 508 ms, in 17 | 6.7 to 8.7 s, with the laptop's as wide |
| **1 MiB** | **463 and 483 ms**, in 10 | 7.0 to 7.8 s |

So the office link gains a tenth, and the field link, whose queue the first burst overflows, loses about as much. Ten trials are too few for a p99.
All 300 came from one poster; 150 posters would add as many unwrappings.

`bench mailbox-members` has a member of a dossier of 302 leave one sentence over the field link, once each:

| After | The hub's file grows by | The visit takes |
|---|---|---|
| No change | under a page | 2.0 s |
| Their first visit, which needs a key | 40 kB | 3.4 s |
| A removal, which needs a new key, and here the notices too | 139 kB | 3.9 s |
| An invitation, if it falls to them to leave the copy | 6.1 MB | 131 s |

If all 300 post after a change, their keys take about 12 MB at the hub. Each recipient downloads only their own wrap of each.

## How it was checked

`testing/mail-sim` runs real replicas against the hub's real store, with six kinds of lie and two of sabotage. 1,000 random stories
passed (`tideline-lab sim --mail`). The thief in them shares no code with the mailbox. `scripts/small/mailbox.jsonl` has the same hub and thief among real peers.
`crates/tideline-cli/tests/cli/mailbox.rs` has a real hub, and an emulated power cut. Its virtual machine's power was also cut three times, by hand, while a
laptop posted without pause: a colleague then collected all 221 posts that had been acknowledged.

These deliberate breakages each failed a test: sealing for everyone ever named, ignoring doubts, serving peers before collecting, waiting only 5 s for a
hub that has answered, ignoring its alarms, leaving applied removals out of a session's preface, and evicting without regard to age or network.

No cryptographer has read the design.
