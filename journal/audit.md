# Checking the promises from outside

**The problem.** The engine's tests and the simulator were written by people who knew the engine. The audit was to use
only the documents and the public interfaces, on real processes. [The promises](../docs/PROMISES.md) and [the latest results](promise-checks.md) are elsewhere.

## Knowing what the text should be

`log` gives an edit's links but not what it does, and a position sent to `edit` may be stale when it lands, so the client
does not know either. Three ways were considered, and only the last was built.

| Option | Sees | Misses |
|---|---|---|
| Check which tokens appear | Lost and excluded text | Wrong order, and which token a deletion hit |
| Believe `why` | Both | A peer that is wrong in both places |
| Guess the content, and hash it as `FORMAT.md` says until the id agrees | Every byte | Nothing in the one document |

Tokens are single code points, so an edit has a few hundred readings at most. It worked on the first run, which also
shows that the format document is enough to compute ids from.

## Reading a moving peer

Status, text, members and log are four requests. Logs only grow, so if the log is no longer than the first answer said,
all four describe one state. Eight or nine readings in ten do, by the load. The others still have their log's verdicts checked.

## Hiding a lost edit

A peer that loses an edit in a power cut gets it back from a colleague in a round trip. So each peer is read once after a
restart before it can reach anyone. With syncs ignored, the audit then finds hundreds of lost operations.

## What it found

Five of the first six runs left a member stranded, with nobody asking for a sync. The first guess, a long back-off, was not
what the evidence pointed to: the three stranded peers that were examined had address records a third the size of the others',
and each had had a power cut or an old disk.

## Where the audit was wrong

Three changes to the audit followed a failure. Someone who had not made them upheld one and reversed two.

| It reported | The cause | The first answer | The verdict |
|---|---|---|---|
| A stranger was served | The hostile admin, who has a copy, attacked the stranger too and so gave it one | Attackers leave the stranger out. It must still get nothing. | Upheld: no system can stop a member from giving away a copy |
| Peers describe a revocation differently | `keep` is a set, listed in any order | The audit sorted it | The peer was at fault. `log` sorts it, and the audit does not. |
| A peer would not start | Twelve flips in a tiny home hit both copies of the key | One copy was always spared | That weakened the fault. The store now pieces a key together from two damaged copies, and the flips go anywhere again. |

A fourth came with the next run of seed 4: two removed peers "did not know". Each had been revoked by several admins at once, and so
may read only the past that those revocations share, which lets it apply none of them. Both showed the warning that is meant for
that case, which the check had never heard of. It was changed to accept that warning from a peer with concurrent revocations.

Someone who had not made that change found the old check wrong, and the new one too kind. It was wrong because a peer cannot both
apply a revocation and be denied its past. But any two concurrent revocations now excused a peer: void ones, those of a seat that
it had left long before, and two made on the same text, which it can apply. In a storm of duels and invitations back, that may be
anyone. So they had the check take a warning only where no revocation of some seat fits in what the peer may read.

**Seeds 38 and 41 then broke it.** Four removed admins were only warned, and still showed themselves as admins. The kinder check passes
both records, by accident. Concurrency was not the cause: each peer had applied every revocation that it could, and was a member even so.
What put three of them out was an endorsement, and the fourth a later revocation, and each of those followed text that they may not read.
So that check asked the impossible too. The third version asks the model: given all that this peer has or may read, is it a member?
Only then is a warning enough. Both records pass that, and a peer that could have applied its removal does not. The lab's check of
scripts had the same two faults, and now asks the same question. Someone who had written neither read both, and upheld them.

The two records did show a fault in the peer: [the warning did not outlast a crash](#the-first-rounds-failures).
Its fix added an event to those that the test of presence expects. The list is still exact, and a second reader upheld that.

It was also too kind in two ways, neither found by a failure. Members were said to converge in 20 ms, less than a round trip:
the clock had started only when the last reader came back from a request, up to 1.5 s after the last fault. And convergence
compared text and members, but not digests. Both were tightened, and the seeds run again.

## Can the equipment fail?

With the power cut, the full disk and the byte flipper each made to do nothing, 8 of the 11 tests of `tideline-disk-faults` and 9
of the 32 of the store failed, among them the store's control, which requires a loss when syncs are ignored.

## The first round's failures

1. **Members were stranded.** A member who came back from a power cut or an old backup had little left of its address book,
   and the others did not dial it. Fifteen seconds after healing its counted edits had still reached nobody, and a removed
   peer went untold. The peer was fixed, and the same seeds were run again.
2. **Flipped bytes destroyed both copies of a key**, in a home of a few hundred bytes. The peer refused to start, and said
   why. It now pieces the key together from the two.
3. **`log` lists a revocation's `keep` in a different order on different peers.** It is now sorted.
4. **Removed admins still took themselves for admins.** In two runs, four peers could never apply what removed them, because it
   followed text that they may not read. In one, these were all three trustees, who stayed in step with each other while the members
   excluded their work. Each was warned, which is all that secrecy allows, so the check was corrected and the
   [limit](../docs/THREAT_MODEL.md#what-is-not-promised) written down. **That limit remains.** But the warning was saved only when the
   peer stopped cleanly: after a kill, `status` said "admin" and nothing more until a member was reached.
   It is now saved when it comes, which was confirmed by killing one of those peers.

## The second round

After charters, room, notices and damage reports, the check gained five promises and three kinds of event: votes for new trustees, one editor
who asks for syncs, and a *scratch* of 100 bytes. The store now mends a single wrong byte, so the old flips alone would seldom test a report of damage.

"A final removal stays final" is false as it stands, since a senior's grant or a lapse may undo one. What the rule promises is that nothing *the removed
person* signs matters. So the check compares two readings only if no member or contestably removed admin signed a permission between them. About a dozen pairs in a run qualify.

| It reported | The cause | What changed |
|---|---|---|
| Seed 8: a member never converged | A revocation's notice spread, and its author's disk was emptied 60 ms after signing. A notice cannot be applied, and cuts its subject off. The threat model admitted that, and said that any admin could let them back in. But no admin was told. | The system: an alert. **The check too**: see below. |
| Seed 16: damage was invented | The recorder emptied the founder's `dossiers` and left its inventory | The recorder. The fault is now harsher, and the check is as it was. |
| `return`, `duel`, `prolific`: excluded work was not kept | The list had gained pages, and the lab read the first. The small scripts fit on one. | The lab. The requirement is as it was. |
| `duel`: "Peer disconnected", twice in about 180 starts | Not a crash. `focus` has no use for its body, and the server closes a connection whose body is unread. With a late body it did so unannounced in 625 of 15,421 tries. | The system reads every body first |
| `siege` passed, but weighed 70 to 86 MiB of disk and over 200 of memory, against a target of 64 | Admission takes 128 branches and 16 MiB from a removed person, and 64 or 6 MiB were enough to have them set aside. That copies the whole log. Each half had been measured alone. | The system. It is now 1 to 10 MB, and 17 to 49. My first fix left that junk loaded for good, but `bench removal --junk-mib 15` then showed loads 2.3 to 6.8 times those of peace. So the rewrite only waits, for the closing or the next opening; both were seen to work on real peers. That benchmark still shows 2.2 to 5.0, as it kills each peer before a rewrite can finish. |

**The lost revocation.** The notice could lapse once its author's peer is seen without the operation. But a restored backup would then let a removed person
read again, unasked. Nor can software sign the removal afresh. So a person must decide, and the brief's convergence cannot be kept meanwhile. The check now
excuses a member only if someone asked to remove them, that person's disk was harmed afterwards, nobody holds the operation, the member is warned, and every other
member shows the alert. Seed 8's record still fails that, for want of the alerts.

### Changes that others had made to checks

| Change | Verdict |
|---|---|
| The simulator excuses a member who is cut off by a notice, or barred by a damaged peer | Too kind. One peer's doubt excused a member whom five others should serve, even if that peer was itself removed, and a bar was taken on the replica's word, for good. Now a member is excused only if no converging member must serve them, a bar must be reported, and once the losses are accepted all must converge. Of 7,000 seeds, that failed only one that was failing already. The excuse for a notice does hide members who stay apart: seed 8 is that case. |
| The checker takes an edit's salt from `why` | Sound, since the id must still agree. But a peer with no salts, or the same one every time, would have passed. That is now checked. |
| An attacker who lacks the role forges a grant | Upheld. It happens only to a stranger, a reader, or an editor who revokes, and they are hung up on. Members and the removed use their true grants, and the records show their forks, puppets and revocations in honest logs. No attack now sends a *truly signed* operation by an unnamed key, so only the engine's tests cover that refusal. |

## The third round

Version 3 brought hubs, mailboxes, the access roster, quotas, marks, sealed homes and links. The check gained a real hub with faults of its own, a sealed home, and three
promises: *mailbox*, *collisions* and *access*. Each has a lie that it catches, and with `--mailbox-gigabytes 0` real peers broke *mailbox* six times in one run.
A digest leaves the marks out, so equal digests are compared only among members who have converged.

There were 68 runs: 18 at `7b36846`, 18 at `48f9068`, and 32 after the last fix, at `2ba3e0e`. None was run twice, and none missed a deadline.

| It reported | The cause | What changed |
|---|---|---|
| Seed 101: a contest was answered with a charter | A trustee with a pending vote must contest by a charter. This one left out those whom he had removed, and so proposed him as the only trustee. | **The check.** It accepts a charter that upholds the contest, or has the terms that were voted for. Its author made that change, and it has had no second reader. |
| Ten runs never tested *trustees* | The recorder read `awaits_you`, which had become `remedy`, and took the error for having nothing to vote on. `make test` does not insist on that promise, so it stayed green. | The recorder |
| Seed 217: edits count beside a concurrent revocation | A grant had waived it. All 235 failing readings come from that one revocation, and each of the 43 edits follows the waiver. | Nothing. The rule and the brief's sentence differ here, and that is not for the check to settle. |

### Changes that others had made to tests

| Change | Verdict |
|---|---|
| Larger bounds on a member's forks and floods; the tests of turns and of room are gone | Looser, as the specification is: the bound of 64 MiB was withdrawn. The 108 MiB for twelve peers is all that the attacker offers, so only its ten seconds can fail. |
| Two tests of a removed senior's notice are reversed. Trustees who begin one vote at once take two rounds. | As the access roster and version 3 require |
| The simulator and the audit require an alert and a step where they excused a member | Stricter. A day that leaves no admin is still excused. |
| The simulator does not pool a removed laptop that has barred every member (seed 15718) | Upheld: its work is required once the loss is accepted |
| The hostile client sends again when its stream was crossed | Upheld: only if the peer has opened a stream of its own, and no assertion changed |
| Compaction was given bare insertions; a hundred restores might raise an alert; an import might be uploaded twice | Looser with no such reason. The system passes all three again, and they are restored. |
| `a_lost_block_strands_only_the_work_that_builds_on_it` was given a bare insertion | **Looser, and the original still fails.** A real edit follows a record that links a colleague's later work, so losing that block strands the edit until the block is fetched again. |
| `make check-rule` searches 16 operations and 6 keys, not 20 and 7; and 13 and 5, or 12 and 6, not 15 and 6 | Looser. The claims are new and the circuits larger, but the larger sizes have not been run. |
| The test of one quota among several peers left `make test` for `make test-attacks` | As strict for the new quota, but `.ci/run` no longer runs it |

## The fourth round

This round brought formatting, notes of moves, exhibits, the spanning tree, new snapshots and a stricter mailbox. Every edit of a storm goes by the tree, and the
runs with a hub use the new mailbox. No storm has a format, a note of a move or a snapshot. If an honest peer signed either edit unasked, *authentic* would fail, as the checker knows neither.

Storms now have **exhibits**. Three things were needed so that they would make nothing else easier.

| The risk | What was done |
|---|---|
| Files are most of a home's bytes, and would draw the flips away from the log | The rest of the home gets its twelve flips as before, and the files get three more |
| A fetch dials colleagues, which could help peers to find each other | Fetching stops when the asking for syncs does, ten seconds before the faults end |
| The edit that lists a file holds a secret key, so its content cannot be guessed from its id | It passes if it was acknowledged as an attachment. Each request to attach that was never answered excuses one more by the same author. That is the only slack that *authentic* has gained. |

The new check can fail on real peers too. With `--lying-disks`, two runs of two lost files. With a peer that was altered to serve exhibits to anyone, both runs
in which someone removed asked for a file caught it. A first version ended each inventory after three failed fetches, for fear of slow ones. They are
quick, and the files that had died with their only disk were hiding most of the rest, so the limit went.

There were 68 runs: 18 at `00b20ad`, 18 at `07c1461`, and 32 after the last fix, at `95f388b`. None was run twice, and none missed a deadline. The second 18 ran six
at a time on eight cores, which nearly halved the edits that were signed, so the last 32 were given more room.

| It reported | The cause | What changed |
|---|---|---|
| Seed 421: edits count beside a concurrent revocation | A waiver, as with seed 217. All 268 failing readings come from one revocation, and each of the 17 edits follows the grant that waives it. Every peer agreed with the model. | Nothing |

### Changes that others had made to tests

| Change | Verdict |
|---|---|
| The fleet's driver posts each keystroke on a thread of its own, and cycles its laptops | No lighter. A seed gives the same plan, since the usual minute of turnover never used up the closed laptops. Keystrokes no longer wait for a slow peer, and delays still count from when each was due. |
| The emulated network's threads run at the highest priority. This followed a failure of the duel among 300. | **Easier, and the pass depends on it.** With one build, on eight quiet cores and turn about, the duel took 4.2, 7.5 and 6.2 s with the priority. Without, 90, 25 and 92 peers were behind after 30 s, and 390 to 530 MB had been sent, against 41 to 106. The reason is fair, since a starved emulator is not the link that the script names. But the priority needs root, and nothing says when it was refused. It has been taken out again. |
| `get-online` lowers the colleagues' priority and lets them settle. This followed a timeout with 270 online. | **Easier**, so the figures before and after are of different tests. The first fixes alone still timed out. The case is reported as missed even so. |
| A siege's clock stops when all have applied the removal, and not when their digests agree | Shorter by the time that digests take. They must now agree at the first try. |
| The simulator charges for `Junk` | As strict: those frames were `NoNews`, and charged alike, as a real peer does. The simulator does not narrow a flooder's window, which is the harder case. |
| The mailbox's tests moved to `testing/mail-sim`, and the thief's `relabel` became `reseal` | The same seeds, steps and assertions. A text is now a secret if its author had mere notice of the removal, which is stricter. |
| Outsiders may not be sent short names or `GotTips`. A busy dossier has a tenth of the duplicates and offers. | Stricter |
| The lost block's original test is back, and its weakened twin is gone | Stricter |
| The bound on needless marks went from a third to an eighth | Not comparable, since the oracle now excuses more. The test for missed marks is stricter: to have had a sentence on screen is no longer to have written it. |

## A drill that no longer lost its removal

Once removals had [spare proofs](proofs.md), eleven tests failed, because their drill no longer made anyone withhold work. Ann lost her log, but her removal
of Eve came back from its proof, so she barred nobody and nothing was repeated. That step now deletes both copies of the proofs too. No check has changed, and
the storms' faults are as they were.

In the record with the proofs kept, the other members had one text, and Eve was given nothing new. But she stayed on the roster, so the checker found
*convergence* and *exhibits* broken for her, and the recorder repeats a removal only where somebody is barred. A storm in which a log loses the only copy of
an honest member's removal would fail in the same way.

## The runs up to `27b17ac`

The excuse in failure 1 and the leniency in failure 6 have since been [taken out](promise-checks.md).

### Runs

Unless it says otherwise, each shared a machine that had up to three busy threads for each core.

| Version | Run | Result |
|---|---|---|
| With charters, room and damage reports | Seeds 1 to 9 | **Seed 8 broke *convergence***: failure 1. The rest converged in at most 2.2 s. |
| With the alert for that | Seeds 1 to 18 | **Seed 16 broke *damage***, which was the recorder's fault: failure 2. All converged in at most 2.6 s. |
| With the fixes below | Seeds 8, 16 and 19 to 32: 28,079 acknowledged requests, 772 faults, 416 attacks | All kept. Converged in 1.3 s at the median, and 3.1 s at worst. Seed 29 ended with only the hostile admin and its puppets as members, as the rule allows, so it says nothing of convergence. Seed 8 did not lose a revocation again. |
| With further changes to admission and the store | Seeds 33 to 44 | All kept. Converged in at most 1.7 s. |
| The last of version 2 (`31366a0`), on a quiet machine | Seeds 1 to 24 | All kept. Converged in at most 1.9 s. Seven runs did not test *secrecy*, seven *damage*, and six *told*. |
| Version 3, with hubs (`7b36846`) | Seeds 101 to 118, ten with a hub | **Seed 101 broke *authentic***, which was the checker's fault: failure 6. Converged in at most 1.8 s. No trustee voted in seeds 101 to 110. |
| With previews and clearances (`48f9068`) | Seeds 119 to 136, nine with a hub | All kept. Converged in at most 2.0 s. |
| The last before the tree (`2ba3e0e`) | Seeds 201 to 232, of which 217 and up had a hub: 53,351 acknowledged requests, 1,539 faults of laptops and the network, 137 of the hub, 904 attacks | **Seed 217 broke *authority***: failure 7. Converged in 1.3 s at the median, and 2.9 s at worst. Seed 226, like 108, ended with no honest member, so it says nothing of convergence. |
| With the tree and formatting (`00b20ad`), then with exhibits in the storms (`07c1461`) | Seeds 301 to 336, half with a hub | All kept. Converged in at most 2.3 s. |
| After the last fix (`95f388b`), in a release build | Seeds 401 to 432, of which 417 and up had a hub: 52,679 acknowledged requests, with 789 files among them, 1,536 faults of laptops and the network, 122 of the hub, 898 attacks | **Seed 421 broke *authority***: failure 7 again. Converged in 1.2 s at the median, and 2.4 s at worst. |

Of the 8,000 edits a minute that are called for, about 3,200 were signed. Users wait for each answer, and are often down or removed.

Before the rule's second version the check ran some 250 times, with fewer promises, and [found four faults](#the-first-rounds-failures).
It also ran on seven machines with real power cuts (`tideline-audit prepare`, `laptop` and `check`), which has not been repeated.
With `--lying-disks` it must break *saved* and *exhibits*, and at `07c1461` it did, in two runs of two.

### Scripts

These figures are for version 2. Each of `scripts/full` was run with a release build, on twelve of that machine's cores. The first six passed again after the last fix, on all 32.

| Script | Checks passed | The slowest | Note |
|---|---|---|---|
| `return` | 2 of 2 | 0.8 s | Both failed at first: failure 3 |
| `duel` | 7 of 7 | 2.4 s | Three failed at first, with 60 peers: failures 3 and 4. All 300 were run once, after the last fix. |
| `removed` | 6 of 6 | 0.7 s | |
| `faults` | 10 of 10 | 2.0 s | Refilling an empty disk, which has no deadline, took 29 s |
| `strangers` | 4 of 4 | 1.3 s | |
| `siege` | 18 of 18 | 1.4 s | Files grew by at most 10 MB, and memory by 49 MB. At first that was 86 and 225 MiB: failure 5. |
| `trustees` | 9 of 9 | 5.3 s | The slowest is on a satellite link |
| `crowd` | 7 of 7 | 1.5 s | |
| `prolific` | 5 of 5 | 3.6 s | One failed at first: failure 3 |
| `mixtures` | 15 of 15 | 4.7 s | The slowest is on 100 kbit/s with 5% loss |

The narrowest pass was in `crowd`: while an admin floods 39 peers with forks of long pastes, their bytes took 8.4 s to become equal, and 2.8 s in a later version.
An editor who shows each of 149 isolated peers a different branch costs them 4.6 to 10.1 s once they meet, where peace takes 2.5 s. **One of
those four trials missed the ten seconds**, with a dozen peers to a core. It has not been tried with 300.

### Failures

1. **A member was cut off for good, and no colleague was told.** An admin removed them and lost her disk 60 ms later. Word of the removal
   had gone ahead, so nobody served them. The removal itself never came, so they stayed a member. Every colleague is now alerted, and any admin can settle it
   either way. **Until one does, that member does not converge.** The check requires the alerts, has an admin take the step, and then requires that all converge.
2. **A peer reported damage that nobody had caused.** The recorder's "empty disk" had left the founder a list of what it should hold, so the report was true.
   The disk is now really empty.
3. **The lab could not find excluded work** that was beyond the first thousand passages. It now reads every page.
4. **The API closed a connection without warning** if it had answered before the request's body came, so the client's next request failed. It now reads every body.
5. **A few kilobytes of forks from a removed editor made a peer rewrite its whole log**, to set them aside. In a large dossier that now waits until it is closed or next opened,
   when the disk still holds the log twice for a moment. Until that has finished once, a load takes up to five times as long as in peace.
6. **A contest was answered with a charter**, as version 3 allows, where the checker expected a revocation. It now accepts a charter that upholds the contest.
   The same look showed that the recorder's trustees had stopped voting when a field of the API was renamed.
7. **Edits counted beside a concurrent revocation of their author.** An admin had only word of that revocation, and let its subject back in by a grant that
   [waives](../docs/RULE.md) it. The revocation then arrived and stands, and the edits under the new grant count (43 with seed 217, and 17 with seed 421), although it neither precedes nor follows them. That was the rule's
   version 3, and every peer agreed with the model. But the brief's sentence has no exception, so [version 4](../docs/RULE.md#waivers) excludes those edits. The check is unchanged.

## Storms that reach each promise

`make audit` passes if its storms together test every promise. But of the 24 without a hub, only three tested all that they could. Half had no notice to show, and nearly as many no finally removed admin who struck back.

| Option | Outcome |
|---|---|
| Follow such a storm with a drill | Twice the time, and the storm itself still has no secret to keep |
| Remove the outcast before the faults | No storm would then remove her amid them |
| **A ninth peer, who leaves before the faults** | Chosen. Scripted steps change the trustees, and remove her behind an import on a thin line. She strikes back once that is final, and then asks for the text all through the storm. |

It adds about 12 s. The mole does not call her, since he has the later text and could simply give it away. CI's small storms have no leaver.

## The whole audit, at `d2e6c0ca`

All 42 storms ran once, eight at a time on 16 cores, which is twice the usual crowding. **It does not pass: three storms broke a promise.** None showed a leak, a lost edit or two digests, and the members always agreed within 5.6 s. Together they tested every promise.

| Seed | Broke | What was found |
|---|---|---|
| 13 | *exhibits* | Probably the check's fault. The only holder had the file, but had come back from an old disk, and awaited a second member when only the clerk, who is never online, remained. Such a home sends no exhibit. The storm should have its user say that the one whom it has heard is still a member. That was not built. |
| 32 | *mailbox* | Probably the product's. Two members who had lost their records doubted that the clerk still used the hub, and so did not call their work left, though it arrived. Why no answer ended that doubt was not traced. |
| 34 | *mailbox* | The same message. It was not traced. |

Seeds 24, 25, 27, 30 and 34 each left some promise untested.

## Storms that failed by chance

An independent run had 4 of 64 full-size storms break a promise, and CI had failed in a storm and in the theft. Most of those records are gone, so their causes are by reading.

| Failure | Whose fault | What changed |
|---|---|---|
| *authentic*, after `accept-loss` | The checker's | [It knows that edit](bugs/audit_refuses_an_accepted_loss.md) |
| A theft with no work to exclude | The recorder's | The thief types on an image from before the strike |
| *mailbox*, seeds 32 and 34 | The product's | [A power cut no longer raises a doubt of the hub](bugs/power_cut_and_a_wiped_hub_withhold_left.md) |
| *exhibits*, seed 13 | The recorder's | A restored laptop's user vouches for a lone colleague. No run is known to have taken that step yet. |
| *blameless*, 7037 | The product's | [Only a flood's author is accused](bugs/flood_alert_accuses_an_honest_member.md) |
| *told*, 7016 | The checker's | With no member left, a warning is enough |
| The outside check's `mailbox`, seed 913377 | Nobody's | Played again, it shows that both laptops had just been put back from backups, at a hub that was emptied since. That is [a limit](../docs/LIMITS.md). |

[The changed tests](changed-tests.md#the-storms-that-failed-by-chance) are listed apart. These runs shared six cores, four to twelve at a time, on a machine with a load of 40 to 160.

| Runs | Before, optimized | Failed | After, a debug build | Failed |
|---|---|---|---|---|
| Storms of CI's size with no hub, most with seed 1 or 2 | 14 | 0 | 46 | 0 |
| CI's storm with a hub | 20 | 0 | 12 | 0 |
| Storms of that size with hubs, on fresh seeds | 42 | 0 | 7 | 0 |
| The drill | 8 | 0 | 2 | **1** |
| The drill with rare steps | 5 | 0 | 1 | 0 |
| The theft, with its new step | 9 | 0 | 1 | 0 |
| Seeds 13, 20, 32 and 34, at full size | | | 4 | 0 |

So small storms fail far less often than one in sixteen, and these counts cannot show what the fixes gained. Seed 34 ended with too few members to test *mailbox*.
The drill that failed broke *convergence* with 11.4 s. Its members had the final digest before the calm began, but their first readings of 32,000 operations took 9 to 11 s each, with nine runs on those cores.

Four storms left *proof* untested after a wait of 30 s. In the one that was traced, a restored home was killed after its wait had ended, and waited again. Its anchor is renewed only when an inventory falls due, and ending the wait saves that first.

### What can still fail by chance

- **A removal is lost with its author's whole disk, and follows over 6 KiB of work that no member holds.** A lost log alone [no longer does it](bugs/removal_is_lost_with_the_work_that_it_follows.md). Its subject is cut off until an admin repeats it, which is a limit, and breaks *convergence* or *exhibits*. If it had won a duel, *exhibits* also calls its author removed. No check excuses either.
- **A restored home waits again after a crash.** That has only left errands untested. `stops/restored_home_waits_again_after_a_crash` forces it.
- **None of eight storms tests the ten promises that are waited for.** Seed 1 usually leaves *told* untested, and seed 2 nearly always tests all ten.
