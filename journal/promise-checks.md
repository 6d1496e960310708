# Checks of the promises, from outside

Ten real laptops and up to two hubs, each a process of its own, attempt 8,000 edits a minute while they are killed, paused, cut
off, restored and left without disk. Every request and answer is recorded, and a separate judge reads only that record. There
are thirteen profiles of faults. A seed fixes what is attempted, and the scheduler decides what comes of it.

## 27b17ac, before any fix

All thirteen profiles with seeds 8101 to 8104, on release programs, six runs at a time on eight cores. The machine's other cores
were compiling meanwhile. **37 of 52 runs kept every promise**, and none broke down.

| Check | Runs that tested it | Things looked at | Runs with a breach |
|---|---|---|---|
| *saved* | 52 | 6837 | 0 |
| *held* | 52 | 4462 | 0 |
| *authority* | 52 | 4462 | **4** |
| *rule* | 52 | 7439 | 0 |
| *agreement* | 52 | 2610 | 0 |
| *text* | 52 | 8931 | 0 |
| *converge* | 52 | 793 | **6** |
| *secrecy* | 41 | 1518 | 0 |
| *final* | 48 | 8448 | 0 |
| *kept* | 47 | 91 | 0 |
| *told* | 40 | 125 | 0 |
| *in-sync* | 52 | 5238 | 0 |
| *sync-done* | 11 | 65 | 0 |
| *left-at-hub* | 4 | 128 | 0 |
| *exhibits* | 12 | 833 | **4** |
| *copies* | 4 | 28 | 0 |
| *move* | 4 | 116 | 0 |
| *intact* | 52 | 10596 | **2** |

| Breach | Runs | The bug |
|---|---|---|
| *authority*: 135 to 175 edits count beside a waived revocation that stands | `waiver`, all four | `edit_beside_waived_revocation_counts` |
| *converge*: the subject of a lost revocation never agrees with the rest | `stranded`, all four | `removal_lost_with_its_authors_disk` |
| *converge*: 15 to 26 s after a full disk is freed | `full` 8103 and 8104 | `freed_disk_waits_half_a_minute` |
| *exhibits*: a file that was deleted and freed cannot be fetched once the deletion is excluded | `exhibits`, all four | `exhibit_freed_under_an_excluded_deletion` |
| *intact*: `verify` hangs | `full` 8102 and 8103 | `started_on_a_full_disk_hangs_commands` |

Each is a kind of breach that was known already, and is matched to its bug by its symptom and profile.

## 517c5e06, after the first fixes

All thirteen profiles with seeds 7101 to 7104, on release programs built without link-time optimization, six runs at a time on eight cores. A few
other runs shared those cores, and the rest of the machine was compiling. **52 of 52 runs kept every promise**, and none broke down. The members
agreed within 1.3 s of each heal.

| Check | Runs that tested it | Things looked at | Runs with a breach |
|---|---|---|---|
| *saved* | 52 | 6792 | 0 |
| *held* | 52 | 4557 | 0 |
| *authority* | 52 | 4557 | 0 |
| *rule* | 52 | 6920 | 0 |
| *agreement* | 52 | 2648 | 0 |
| *text* | 52 | 7089 | 0 |
| *converge* | 52 | 834 | 0 |
| *secrecy* | 44 | 1388 | 0 |
| *final* | 46 | 7831 | 0 |
| *kept* | 47 | 82 | 0 |
| *told* | 44 | 124 | 0 |
| *in-sync* | 52 | 5818 | 0 |
| *sync-done* | 12 | 59 | 0 |
| *left-at-hub* | 4 | 110 | 0 |
| *exhibits* | 11 | 845 | 0 |
| *copies* | 4 | 28 | 0 |
| *move* | 4 | 116 | 0 |
| *intact* | 52 | 10984 | 0 |

An admin's own import no longer holds up her removal of someone, so `waiver` reached no waiver, and in `stranded` the removal is no longer lost.
Four more profiles were therefore run, with seeds 7301 and 7302:

| Profile | Result |
|---|---|
| `waiver`, in which an admin's appointment links the import. Both runs had a waiver. | Kept |
| Three to eight homes are put back from before a removal, with no hub or with two, of which one is wiped | Kept |
| Every home is put back from a copy at once | Kept |
| A log and two other files are cut, zeroed, overwritten or deleted, beside someone just removed | All converged, and nothing leaked. In both runs `verify` went on failing on some laptops, as below. |

A killed peer that lost the end of its log said that "not all that it lost is known" until `accept-loss`, though it had since come to agree
with everyone. The judge counts that against *intact*. It has [since been fixed](bugs/loss_after_a_crash_is_reported_until_accepted.md).

### The audit's checks, put back

| Check | Was | Is |
|---|---|---|
| A charter that answers a contest | Any that upheld it | It follows the charter in force, and has the terms of one that was adopted or had the signer's vote, less only people who are no members |
| A vote or a charter that answers `confirm` | Any | It endorses or upholds a removal of that person, dismisses them as a trustee, acknowledges that, or repairs the line; on the same terms |
| A member cut off by a lost removal | Excused until an admin's step | A breach. The recorder takes no such step. |
| The run in CI | Up to eight storms, until one tested ten of the nineteen promises. No hub. | One drill with two hubs, which must test all nineteen; one storm; and one storm with a hub. They judge seconds, so they run with `make test-alone`. |
| What is done | Typing and deleting | Also moves of text, links, choices, a waiver, snapshots, two hubs, and logs or records that are cut short or deleted |

With those faults, the programs of `27b17ac` broke *damage* in two runs of two, by losing a copy in silence.

### The audit

Seeds 7201 to 7208 had no hub, and 7209 to 7213 had one or two. Together they tested every promise. **Four of the thirteen failed: one by a bug, and three by the audit's own fault.**

| It reported | The cause | What changed |
|---|---|---|
| Seed 7203: *rule*, *authentic* and *convergence* | An attacker's edit linked the clerk's, which the record leaves out, so its content could not be worked out | The record keeps those links beside the edit. The seed was run again, and passed. |
| Seed 7207: *told* | The outcast had only a warning. A removed admin's backdated revocation of her had fallen, and narrowed what she is sent, so the real one could not be applied. The checker held that she was owed the fallen one, which would have seemed to stand. | A revocation that has fallen is owed only as the past of something else. **This loosens the check.** A second engineer has reviewed it, below. |
| Seed 7209: *exhibits* | Someone removed finished a file from their own restored backup, which was made in mid-fetch and held it as a `.part` | Such a file is excused. **This loosens the check too.** The review found the first form of it too loose, and replaced it. |
| Seed 7212: *mailbox* | **A bug.** A laptop lost its log just after the hub was emptied, and fetched it again but for 78 operations. It then said for good that none of its history was left at the hub, though every colleague collected its new edit. | [It is fixed.](bugs/damaged_copy_never_says_its_work_is_left.md) |

A second engineer, who wrote neither loosening, checked both against the records of those runs.

- ***told*: the old check was wrong, and the new one is kept.** The revocation that stands followed seven edits which she may not read. The old check
  could be met only by having her apply one that every member excludes, and so believe in a removal that never took effect. A revocation that stands
  and can be applied is still owed, and a warning is still required. Nothing tested the change, so a doctored record now tests both sides of it.
  But the check is weaker than at `27b17ac`, by an earlier change: a former admin's junk can leave someone with
  [only a warning](bugs/fallen_revocation_widens_reading.md) for good. That is the recorded cost of a fix for secrecy, and seed 7207 is a case of it.
- ***exhibits*: the old check was wrong, and the new one was too loose.** The backup's `.part` did hold every byte. But the excuse went by the time of the backup
  alone, so it also covered an empty `.part` that a member then filled, which is the very breach. It also missed a peer that is killed just before it renames
  the file. Now the recorder hashes each unfinished file before the last fetches, and only one that already has every byte is excused. That
  hashing was tried on the files of seeds 7209 and 7212, and a doctored record tests the checker.

The test of `make test-damage` passed, in a release build. `make test-attacks` was not run, since it did not finish compiling in the time that this check had.

### The lab's checks, put back

A second engineer, who did not write it, checked commit `ac115a8a`. None of it loosens a check.

| Change | Verdict |
|---|---|
| The small scripts say ten seconds | Sound. 61 deadlines went from 120 s to 10 s, and two from 60 s to 2 s. `make test` puts back exactly those, and leaves the mailbox's eight at 10 s as before. All eight scripts passed as written, once, in a debug build on a busy machine. |
| Retries are reported | Sound, but they are only reported: no number of them fails a check. That run had one, at a full disk. |
| No addresses are handed out after a restart | Stricter. They still are after a disk is wiped, restored or damaged, and a `sync` step still dials by address. |
| The simulator loads snapshots | It does, and draws no new random number for it. Of 2,059 restarts in seeds 0 to 499, 257 loaded one, and 139 more had one that was not used. That is one restart in eight, or one in six of those with any blocks. Each is compared with a load that has none. |
| The siege's clock | Stricter: it now stops when the digests are seen to match. Earlier figures, such as [the 5.5 and 6.3 s](earlier-performance.md#in-a-newsroom), may be only what it now calls `applied_after_removal_ms`. By reading only. |
| `--as-equals` | It does what it says, but it is off by default and no test uses it. So the benchmark still favours the hubs unless it is given. By reading only. |

## 9be8d30a, after the last fixes

All thirteen profiles with seeds 9101 to 9104, on the release programs that CI built, six runs at a time on eight cores. CI's tests shared those cores
throughout. **52 of 52 runs kept every promise**, and none broke down. The members agreed within 1.4 s of each heal. No run was repeated.

| Check | Runs that tested it | Things looked at | Runs with a breach |
|---|---|---|---|
| *saved* | 52 | 6823 | 0 |
| *held* | 52 | 4528 | 0 |
| *authority* | 52 | 4528 | 0 |
| *rule* | 52 | 7203 | 0 |
| *agreement* | 52 | 2704 | 0 |
| *text* | 52 | 8025 | 0 |
| *converge* | 52 | 832 | 0 |
| *secrecy* | 45 | 1480 | 0 |
| *final* | 45 | 7930 | 0 |
| *kept* | 47 | 92 | 0 |
| *told* | 43 | 128 | 0 |
| *in-sync* | 52 | 5786 | 0 |
| *sync-done* | 11 | 71 | 0 |
| *left-at-hub* | 4 | 119 | 0 |
| *exhibits* | 12 | 850 | 0 |
| *copies* | 4 | 28 | 0 |
| *move* | 4 | 116 | 0 |
| *intact* | 52 | 10916 | 0 |

The four further profiles were run too. **Ten of those twelve runs kept every promise.**

| Profile | Seeds | Result |
|---|---|---|
| `waiver`, in which an admin's appointment links the import | 9301, 9302 | Kept. Both runs had a waiver, as had two of the four plain ones. |
| Homes are put back from before a removal | 9301 to 9306 | Kept. The first two seeds drew no hub, so four were added, and each of those had two. |
| Every home is put back from a copy at once | 9301, 9302 | Kept |
| A peer is killed, and its log and two other files are harmed | 9301, 9302 | **Both broke *intact*.** All converged, and nothing leaked. |

In those two runs, three laptops and one went on failing `verify` with "Not all that it lost is known". Each had been killed and had its log harmed, so
this matches [the bug that was then open](bugs/loss_after_a_crash_is_reported_until_accepted.md) by its symptom. For these profiles the judge lets a laptop that was harmed report damage.

### The audit

Seeds 9201 to 9203 had no hub, and 9204 to 9206 had one or two. **None broke a promise**, and together they tested all nineteen. Only 9204 tested *access*.
The members agreed within 2.8 s. In 9201 a hostile admin removed every honest member and no vote against him reached its quorum, so that run did not test *convergence*.

The auditor was a debug build of the sources of `6b69901e`, which are also those of this commit, except for a trial change to *told*. That change fails
the record of seed 7207, as the older and stricter check did. The programs that it ran were those above.

### The first cases

Of the 109 stories that showed the bugs of `27b17ac`, 108 were played once, six at a time. **107 hold**, and none broke down.

| Story | Result |
|---|---|
| `many_removals_clog_a_dozen_hotel_lines` | **It shows its bug**, which is a known issue: twelve peers took 13.0 s to agree. |
| `crowd_jams_its_hubs_line` | Not played, since it needs twelve quiet cores. It is a known issue too. |

## 59acc553, after one more fix to the transport

All thirteen profiles with seeds 9501 to 9504, on release programs, on eight cores that were shared with CI's tests. **51 of 52 runs kept every promise**, and none broke down.

`stranded` 9503 broke *converge*. Bob removed Eve, was killed 0.11 s later on a thin line, and lost his disk. Everyone held the notice and all that the revocation links,
but nobody had the revocation. The admins' alerts offered the remedy. He probably died [between the notice and the frame behind it](bugs/removal_lost_with_its_authors_disk.md), which is open.

## 5d596bdb, before the last round of fixes

All thirteen profiles with seeds 11001 to 11004, on release programs, six runs at a time. Others were compiling throughout, and the load on the 32 cores was 32 to 130.
**52 of 52 runs kept every promise**, and none broke down. The members agreed within 1.4 s of each heal.

Twelve further profiles added the requests and faults behind the earlier fixes, with seeds 11102 to 11104. **26 of those 36 runs kept every promise.** They have three checks of their own.
*damage*: a harmed laptop says so while it lacks anything, and no longer. *bar*: nobody who is barred gets what was written under the bar. *marks*: each clause reads as somebody wrote it, or is marked.

| Profile | Runs with a breach, of three |
|---|---|
| A waiver, of a removal that waits behind an import | None |
| Three to eight homes are put back from before a removal, with no hub or two; every home is | None; none |
| A stopped peer's log and two other files are harmed, beside someone just removed | None |
| An admin's disk loses a removal, and she repeats it | None |
| Laptops meet only by two hubs, which are wiped, killed and filled amid removals | None |
| Imports are cut short by kills and full disks, and run again | None |
| A removal misses a move, whose mover may be killed, and is then repeated | **Three, *bar*: a new bug.** The person got nothing while barred. Once an admin had repeated the removal, they got all 375 to 398 words that were written meanwhile. |
| Two people choose wordings while apart | **One, *marks*.** A choice in one sentence marked the next again, and offered as the chooser's a wording that nobody wrote. It was a known issue with no test, and shows every time that the choice changes a sentence's last word. |
| A killed peer's log and two other files are harmed | **Two, *damage*:** [known](bugs/loss_after_a_crash_is_reported_until_accepted.md) |
| A removal is announced, and lost with work that it needs | **Three, *converge*:** [known](bugs/removal_lost_with_its_authors_disk.md) |
| The same, and an admin repeats it | **One, *final*:** the same bug. The new removal keeps edits that were signed after the lost one had been called final. |

Three more profiles kept every promise with seeds 11105 to 11108: a storm in which crashed laptops are harmed, harmed laptops that meet only by mail, and work that misses a move and is copied across.
The judge first counted that copy as doubled words. It stands beside the document on purpose, so the judge was corrected, and the same records were judged again.

Ten of the first twelve had first been tried with seed 11101, which broke *bar*, *damage* and *converge* in the same ways. In that run the choosers also settled collisions in the typists' documents, which the judge cannot follow, so the profile was corrected.

### The audit

Seeds 11201 to 11203 had no hub, and 11204 to 11206 had one or two. Together they tested all nineteen promises. Twelve small storms, of the size that CI runs, broke none.
**Seed 11203 broke *synced*, by the audit's own fault.** Two people who were both removed synced with each other. Each held only word of the removals, so they were still members by what they had
applied, and were rightly sent nothing. The audit did not record caveats. On their homes, the same sync answers "You have been removed from this dossier, so you are sent nothing new".
[The check was changed](changed-tests.md).

## While the fixes landed

These ran on debug programs, at a load of 90 to 150, to catch early what a fix had broken.

| Commit | Runs | Seeds | Breaches |
|---|---|---|---|
| `002e1f9d` | 23, about moves and hubs | 11301, 11302, 11311 to 11316, 11321 to 11325 | *bar*, in two: [the leak](bugs/repeating_a_missed_removal_leaks.md) remained if anyone else was removed during the bar. *intact*, in five: **a new bug.** With two hubs, `follow` waited 30 s for someone who was barred meanwhile. The four seeds that were aimed at that are clean at `5d596bdb`. *final*, in one, after a lost removal, as above. |
| `875ad9e7` | 24: the thirteen profiles, and eleven more | 11411, 11401 | None |
| `ef85e341` | 21: nine of the thirteen, and eight more | 11511, 11501, 11601 to 11604 | *converge*, in one: a removal that is lost with an appointment that it follows, which is a known issue |
| `a0d95c5f` | 4, of choices | 11611 to 11614 | None |

## c08352a6, after the last round of fixes

These ran side by side on release programs, at a load of 16 to 113 on 32 cores. No seed was run twice.

| Check | Seeds | Result |
|---|---|---|
| The thirteen profiles | 12001 to 12004 | **52 of 52 runs kept every promise.** The members agreed within 1.9 s of each heal. |
| Twenty further profiles | 12101, 12102 | **38 of 40 did.** Both runs in which a removal is lost with an appointment that it follows broke *converge*, which is [a known issue](bugs/removal_lost_with_its_authors_disk.md). Seed 12101 breaks it at `5d596bdb` too. |
| The first cases | | **All 108 that were played hold.** The crowd was not played. |
| The audit's storms | 12201 to 12203, and 12204 to 12206 with hubs | **All six broke *authentic*, five broke *rule*, and one broke *convergence*.** Together they tested all nineteen promises. |

***authentic* and *rule* broke by the audit's own fault.** Rival formats are now listed among the collisions, and a choice of one signs a link to the address in force, which may be a colleague's.
The audit tried only the addresses that a link's signer had asked for, and took no link for the answer to a choice. The six records were judged again with every address allowed to those who chose.
*rule* then held in all, and all that remained of *authentic* was nine choices, which the audit still took no link for.

**Seed 12201 broke *convergence*, by a limit that the README lists.** An admin signed a removal, and lost her log 0.4 s later. Nobody else ever listed the removal, so she
[kept her work to herself](bugs/barred_person_reads_through_colleague.md), 25 operations in all, and said so. The audit never runs `accept-loss`, so any storm may end this way. `5d596bdb` has the same rule, but was not run on this seed.

### The corrected audit

Another engineer ran three fresh storms of full size, once each: 12301, 12302, and 12303 with hubs. **None broke a promise**, and the members agreed within 2.1 s. Seed 12303 tested all nineteen.
Reading found no honest choice that the audit would still refuse: a collision's id covers its addresses, so each was asked for before the choice was. A storm can still break *convergence* as 12201 did.
The correction is [not quite as strict](changed-tests.md#changed-after-c08352a6), which was also found by reading. Record 12202 still passes with the request and answer of a choice between links taken out,
but that link was not shown to have a colleague's address.

Twenty storms of CI's size were then run to see how often they fail by chance, and none did. One of CI's own had broken *exhibits*, by [a stranded readmission](bugs/readmission_lost_with_its_authors_disk.md).
After [both changes to the audit](changed-tests.md#changed-after-c08352a6), the records that had been kept were judged again, and only the breach of seed 12201 remains.

## f388a7ea, before the hardest fixes

These ran on release programs while others compiled, at a load of 30 to 410 on 32 cores. No seed was run twice. No breach was of a late agreement: those who differed still did after 40 s.

| Check | Seeds | Result |
|---|---|---|
| The thirteen profiles | 13001 to 13004 | **51 of 52 runs kept every promise.** `tempest` 13003 broke *secrecy*, by the contest below. |
| Twenty further profiles | 13101, 13102 | **38 of 40 did.** The two others are [the removal that is lost with an appointment](bugs/removal_lost_with_its_authors_disk.md). |
| The audit's storms | 13201 to 13203, and 13204 to 13206 with hubs | **Three of six broke a promise**, as below. The members agreed within 3.8 s. |
| 37 new profiles, which combine faults | 13501 | **29 of 37 did.** 202 earlier runs, with seeds from 13301 to 13452, found and narrowed the same six bugs. |

| New bug | Its smallest story | Breaks |
|---|---|---|
| A dropped hub is left at once | Laptops meet only by a hub. An admin adds another and drops the first while his remover is offline, and the removal reaches few or none. An admin who does both in one command is left alone. | *converge* |
| A first copy on a nearly full disk leaves false damage | Someone has been removed. A `join` runs out of room, and the peer restarts. With room and a whole copy, it reports damage and sends nobody its work. | *intact*, *converge* |
| One trustee's contest shows text to another | Ann removes Bob, Cat lets him back in as an editor, and Ann removes Cat. Bob contests in vain, and his laptop sends Cat what was written since. The threat model owns up to it, and the list of promises may excuse it, since the remover is challenged. The judge does not. | *secrecy* |
| `follow` asks only the mover and two colleagues | A third colleague follows, and the mover goes away. Everyone else is refused. | A member can follow |
| A newcomer finds nobody | An admin who is cut off lets her in and goes. There is no hub, or it is wiped. She meets none of the others until he is back. | Agreement in ten seconds |
| `status` says that operations are held when none is lacking | A disk is full while colleagues type, and is then freed | A true `status` |

Nothing else was found by old and empty disks amid removals, votes and moves; frozen handshakes; hubs that are rolled back; disks that fill amid a removal or a move; rival admins who are restored;
homes that are half restored; killed commands; rings; swapped addresses; bundles; or homes of `5d596bdb`. Two other breaches were put down to their stories. One awaited someone who had been removed.
In the other two laptops shared a key, and the judge cannot tell of which a `status` speaks.

The audit's three breaches were read from their records, and none has been brought about again.

- **13203, *synced*.** An admin whose copy was incomplete synced with someone of whose removal she had word. The answer had no caveat, though 1,746 operations stayed behind.
- **13204, *access*.** An alert was missing from one reading, and there 0.3 s later. It is probably the audit's race: it took two readings for steady although their rosters differed.
- **13206, *mailbox*.** A laptop's disk was filled and its log cut short. A hundred seconds later it still said that it had lost word of a removal, and so left nothing at the hub.

## 09701855, after the hardest fixes

These ran on release programs beside a full CI, at a load of 30 to 65 on 32 cores. No seed was run twice. Wherever the profiles' members agreed, they did so within 1.5 s. Later commits were not checked.

| Check | Seeds | Result |
|---|---|---|
| The original stories, but for the crowd | | **All 108 hold.** |
| The thirteen profiles | 14001 to 14004 | **All 52 runs kept every promise.** |
| Twenty further profiles | 14101, 14102 | **37 of 40 did.** In the three others [a lost removal keeps long work that nobody can supply](bugs/removal_lost_with_its_authors_disk.md). Four profiles were rebuilt to reach that. |
| 49 profiles that combine faults, of which twelve are new. One opens homes of `f388a7ea`. | 14301 | **44 of 49 did.** Two breaches are new, as below. Three are known issues: the contest that shows text, the admin who removes herself, and the file that its holder has only in the new dossier. |
| The audit's storms | 14201 to 14203, and 14204 to 14206 with hubs | **Five broke no promise, and one broke down.** The members of four agreed within 2.2 s. |

| New bug | Its smallest story | Breaks |
|---|---|---|
| [A replaced sentence is unmarked](bugs/replacement_is_taken_for_a_move.md) after a like one is retyped | Two sentences differ by one word. Ann deletes the second. Ben, apart, retypes the first whole with a word changed, and then replaces the second in other words. The first is marked, and his replacement stands unmarked. Without the retyping it is marked. The retyped sentence is probably taken for a move of the deleted one. | No deletion is undone in silence |
| [`follow` waits](bugs/follow_waits_for_a_colleague_who_is_cut_off.md) for half a minute though the mover is in reach | Some colleagues are cut off, and two seconds later someone follows a move. By reading, `join_directly` tries one source at a time, and a dead link counts as dialled. The copy does arrive. | *intact* |

The wait is not new, but has grown, probably since [`follow` asks every connected member](bugs/follow_asks_only_two_colleagues.md). In seven runs (14301, and 14401 to 14406) the slowest `follow` took over 27 s in five, of which three were stopped at 30 s.
In six on `f388a7ea` (14411 to 14416) it took 11 to 20 s.

Storm 14205 was not judged. Its hub's port was in use when it restarted, and the recorder later failed for want of that hub's backup. Storm 14206 ended without two honest members, so it tested neither *convergence* nor four other promises. Each of the other four left one or two untested.

## 2d1dc830, before the last fixes

These ran on release programs while others compiled, at a load of 26 to 370 on 32 cores. No seed was run twice. Wherever the profiles' members agreed, they did so within 2.2 s.

| Check | Seeds | Result |
|---|---|---|
| The thirteen profiles | 15001 to 15004 | **All 52 runs kept every promise.** |
| Twenty further profiles | 15101, 15102 | **38 of 40 did.** In the two others [a lost removal keeps long work that nobody can supply](bugs/removal_lost_with_its_authors_disk.md). |
| 49 profiles that combine faults | 15301 | **45 of 49 did.** Three breaches are known issues: the contest that shows text, the admin who removes herself, and the file that its holder has only in the new dossier. The fourth, of *in-sync*, is where two laptops share a key, and the judge cannot tell of which a `status` speaks. |
| The audit's storms | 15201 to 15203, and 15204 to 15206 with hubs | **Five broke no promise, and one broke *convergence*,** as below. The members of the five agreed within 3.6 s. Together they tested all nineteen promises. |
| Storms of CI's size | Eight from 15101 to 15112, of which four had hubs | **None broke a promise,** by [the stricter audit](changed-tests.md#the-last-gaps). |
| 57 more of that size, by another engineer | Those that failed are 31014, 31028 and 32046 | **Three broke a promise.** One is the second bug below, and one was [the audit's own fault](changed-tests.md#the-last-gaps). In the third a removal was stranded when two disks were put back within a second. |

| New bug | Its story, as read from the record | Breaks |
|---|---|---|
| [A short removal is stranded by a third person who is out](bugs/word_by_the_removed_outruns_its_operation.md) (15203) | An admin restarts, and removes someone before any member has connected. The first to connect is a removed trustee, who gets the notice. Her log is lost two seconds after she signed, and he passes the notice on. The members hold all that the removal links, and lack only the operation. | *convergence* |
| Equal operations give one collision two ids (31014) | Four peers have the same 524 operations, with several forks of which one side is excluded. They mark the same place, but two give it another id, so its wordings differ. By reading, the price of weighing doubts counts branches, which depend on the order of arrival. | *collisions* |

Load explains neither, since both states lasted to the end. It does explain one drill on debug programs, at a load of over 200, in which a single reading took up to 9 s and two members were first seen to agree after 14 s.

### The stricter audit, checked

An engineer who wrote none of it ran these on the programs of `560c185c`, at a load of 40 to 140 on 32 cores.

| Check | Result |
|---|---|
| The audit's tests, and its drills and doctored records twice more | All passed. |
| Storms of CI's size, 16401 to 16410, of which three had hubs | None broke a promise. Each left one or more untested. |
| CI's 100,000 days of the simulator | **One failed,** day 28,209 with charters, as it did before the stricter check: [someone who was out withheld work](bugs/removed_owner_withholds_for_her_own_removal.md). After that fix, only about the first 4,000 seeds of each kind and that day were run again. |

## 560c185c, before the last fixes

These ran on release programs while others compiled, at a load of 30 to 110 on 32 cores. No seed was run twice, but for 16723 below, which was replayed to study its breach.

| Check | Seeds | Result |
|---|---|---|
| The thirteen profiles | 16001 to 16004 | **All 52 runs kept every promise.** The members agreed within 1.9 s of each heal. |
| The audit's storms | 16201 to 16203, and 16204 to 16206 with hubs | **None broke a promise.** The members agreed within 3.5 s. Each left one to four promises untested, and together they tested all. |
| Ten further profiles: harmed and restored disks; hubs that are changed, rivalled and rolled back; appointments and readmissions made offline; a move; imports; rival choices | 16101 to 16103 | **All 30 runs kept every promise.** |
| Random errands: six laptops and up to three hubs take 60 to 110 steps, one at a time, each checked exactly. The steps include every act of an admin or a trustee, kills, and full, old, empty and harmed disks. | 240 seeds from 16102 to 16823 | **Four broke a promise**: 16401, 16457, 16461 and 16723. One more is unexplained. |

| New bug | Its smallest story | Breaks |
|---|---|---|
| A second removal shows the text | Ann removes Eve. Bob, offline, lets her back in. Ann writes, and removes her again. Eve is finally removed everywhere, and is sent what Ann wrote. Seed 16401. | *secrecy* |
| `sync` says that it has collected, on a nearly full disk | A megabyte is waiting at a hub, and the disk has 300 kB free or less. `sync` succeeds, and the text is old. It was found by reading the record of 16457. | *sync-done* |
| A full disk gives up notices for their bare packs | Six removals, each after a note of a few kilobytes, come to a full disk. It then reports damage and sends nothing, until it has room and visits again. Seed 16457. | *intact* |
| Work is said to be left for someone who has just been let back in | Seed 16723, in seven runs of seven. She collects no pack in two visits, and can after its author's next. It needs a third person's excluded import of 3 MB, which the work links. The cause was not found. | *left-at-hub* |

Seed 16461 met a step that `status` offers and `grant` refuses, which another tester had just found. In 16116 two members with no hub and no discovery did not meet in 20 s, probably because neither had the other's address.
The errands now judge that only where there is a hub.

The errands' checker was written during this check, and the other runs that it flagged were put down to it or to listed limits. Seven wanted a `--yes`, a mover who was online, a second visit for a wiped laptop, or no notice to fall.
Five had a damaged disk that withheld its work, a joiner who had just been removed, or a contest. Six were stopped by the tester, and one broke down with too few laptops left. Only three runs set work aside, and none had a snapshot.

One of CI's own storms, with a hub, broke *convergence*, *mailbox* and *exhibits* at `78e1e84a`, and was not run again. An admin removed an editor, and 0.3 s later both she and the one colleague who had heard were put back to older disks.
The editor alone still had word of it, and passed that on, so he stayed neither in nor out. That is [a known issue](bugs/word_by_the_removed_outruns_its_operation.md), and the storm's check stays as it is, so it can fail CI.

## 5f497bc2, after the last fixes

These ran on release programs, held to ten cores beside CI, at a load of 34 to 86 on 32 cores. No seed was run twice.

| Check | Seeds | Result |
|---|---|---|
| The thirteen profiles | 17001 to 17004 | **All 52 runs kept every promise.** The members agreed within 5.8 s of each heal. |
| The ten further profiles | 17101, 17102 | **All 20 runs kept every promise.** The members agreed within 1.7 s. |
| Random errands | 17101 to 17118, and 17151 to 17154 with heavy work | **All 22 runs kept every promise.** |
| The stories of the last check's first three bugs | | All three now hold. |
| The audit's storms | 17201, 17202, and with hubs 17203, 17204 and 17206 | **Four broke no promise, and 17204 broke *mailbox*,** as below. The members agreed within 3.1 s, but 17203 ended without two honest members. Together they tested all nineteen promises. |

In 17204 an admin's disk was emptied 1.3 s after the hub's. Her next edit was still not said to be left at the hub after 15 s, where ten are allowed.
Nothing was lost: the other admin had it as soon as he started, and she was told at her next start, after he had posted. Load does not explain it, since her count of unposted work never fell in 35 s.
The likely cause, by reading alone, is that a first visit to a hub now compares the laptop's clock with the times that other admins claim. The storm's clocks are years out, so she would doubt the hub until he posted.
The record keeps neither the clocks nor the reason that `status` gave. It was seen once, and it can fail CI.

The tester's time limit stopped 17204 while it was being judged, so its record was judged afterwards with `tideline-audit check`.

**Storm 17205, with two hubs, also appears to have broken *mailbox*.** It was stopped too, and there was no time to judge it, so this is read by hand from its record.
Each of six members waited 15 s and was never told that their work was left. Both hubs showed some 35,900 operations unposted to the end, although the counts suggest that each collected the others' edits. The cause was not found.

It was judged afterwards, and did break *mailbox*. [The fix that both storms point to](bugs/absentees_vouch_for_a_deserted_hub.md) was then undone, which is the only later change to the program.

## At 388a5149, after the fixes to text and records

The second check was run on release builds by a model that wrote none of the code: 13 profiles, seeds 9101 to 9104, at a load of about 20 on 32 cores. **All 52 runs kept every promise.** The slowest agreement took 1.4 s.
It still does not play evidence files, folders or gaps at a hub. The audit now does, and its *proof* [found a bug](bugs/fork_outside_a_version_refuses_its_evidence.md) in one of CI's storms. The simulator
[found another](bugs/own_fallen_removal_withholds_work.md). Both were fixed before this check, and the audit's drills and storms and the simulator's 100,000 fixed seeds then passed. `make audit` was not run.

## After the later fixes of format 7

Someone who wrote none of the code ran the outside check on 6bd7e694, which lacks the last mends: each of its 16 profiles once, with seed 115093. Fifteen kept every promise. In `mailbox`, the only hub was wiped,
and seven seconds later a laptop started on an old disk. Only one colleague visited, so it waited for a second, and left its work after 13 s. Nothing was lost or leaked. That wait is open.

## At fe68118f

Someone who wrote none of the code ran each of the 16 profiles once, with seed 172301, on unoptimized programs. They ran side by side on 16 shared cores.
**Fifteen kept every promise**, and their members agreed within 4.6 s. **`large` did not finish.** The tester's limit of six minutes stopped it in its last survey of versions, while the laptops were still answering. It was not run again.

## At 832d5dd4

A checker who wrote none of the code ran all 16 profiles on optimized programs, with seeds from 204901 to 204907, on 8 and then 16 shared cores. No seed was run twice.
**Of 102 runs, 99 kept every promise, among them all four of `large`, and three breached *intact*.** The members agreed within 1.2 s. The time limit stopped the report of `exhibits` 204906, so its verdict was read from the file that its judge wrote 35 s later.

The breaches are `paperwork` 204901, 204903 and 204907. In each, someone who had been removed wrote a bundle, and `verify --file` called it sound but no whole backup.
That refusal is [documented](../docs/guide/backups.md#after-a-restore), and is newer than the check, which expects every `verify` to pass. Nothing else was breached in them. The check was not changed, and the verdicts stand.

## What CI leaves out, at ffdee29e

`make test-networks` passed whole, on a busy machine: 189 trials, none over 2.6 s. `make audit` was stopped after 14 of its 36 seeds, because the machine was overloaded.
None of the 14 broke a promise, but 12 left one untested, which the audit counts as a failure. One storm of an independent test, seed 91020, failed *told* once, when no members were left. That was not traced.

## Extended for 0.4.0, at 22e188c5

A checker who wrote none of the code added six profiles and six checks for what 0.4.0 promises. [The patch](promise-checks-0.4.0.patch) applies to the outside check, which is not in this repository.

| Profile | Check | Holds that |
|---|---|---|
| `vouch` | *vouching* | A restored home sends a lone colleague nothing for `--json`, `--yes`, a ticket, the API's default or another's name, and all once `--still-a-member` names them. |
| `seal` | *sealing* | Each of four sealings gives 36 new words, which go on opening the home. No earlier passphrase or backup, nor 24 words, opens later work by the program's own commands. |
| `receipts` | *receipts* | The time, the holders and the unheard that come with "left at a hub" are true. Every profile with a hub is held to this. |
| `push` | *pushed* | An idle laptop that reaches only a hub hears of a removal there within 2 s. |
| `spoilt` | *proofs* | A removal whose block is spoilt binds its holder and her colleagues, and her new work reaches them and not its subject. |
| `archives` | *whole* | A bundle that passes for whole has all that its maker had saved, been shown or been left, and no half of an import. |

The sixteen earlier profiles are unchanged, and no upgrade step called for a change. *saved* and *intact* now know of the one new fault: they expect the loss and the damage that `spoilt` itself causes, and no other.
The judge was told 24 new lies, and caught them all. One it first missed, because the hub was off for too short a time, so that outage is longer now.
The first `push` passed on 0.3.0 too, probably since a laptop that has just lost its colleagues redials and so hears the alarm. It now restarts first, and 0.3.0 fails it.
The first `archives` broke its sync before anything had come, and now waits for part of the import.

Not checked: expiry at hubs, set-aside and stranded work, the round before a vote, a home that goes away, readmission, evidence, proxies, imports of Word files and upgrades.

The trials ran on the debug build, with seeds 301 to 307, beside compilers and CI. Of 17 runs, one broke down by a fault of its new story, and four had breaches, whose verdicts stand:

| Run | Check | What the record shows |
|---|---|---|
| `vouch` 301 and 307 | *vouching* | **A bug.** On a restored home with unsent work, `join TICKET --still-a-member KEY` failed after 8 s, saying that the two sides still differ, and sent nothing. It took the user's word only after a sync that could not end without it. Nothing was lost or leaked. `join` has been changed since. |
| `mailbox` 303 | *final* | A removal was only on its author's disk and one hub, and the story destroyed both before anyone came. Another admin then removed the same person, keeping three later edits. The judge excuses a removal that was lost with its disks only if no other of that person survives. |
| `paperwork` 303 | *bundles* | A laptop with an empty disk got its first copy between the reading of its log and the writing of a bundle. The judge calls that failed reading a breach. The bundle was a member's, and passed. |

The last two are faults of the check, which was not changed for them. One thing is as documented, and may surprise: just after a hub is wiped, a reader's bundle passes for whole without what colleagues had left there, since nothing names that work.

## At d8a5cb7f

The same checker ran the extended check on the final programs, with seed 410801, five runs at a time on six or seven cores each. No run was repeated.
**Of 22 profiles, 18 kept every promise, among them all six new ones, and `large` breached *views*.** The time limit stopped `exhibits`, `commute` and `apart` before any verdict. The members agreed within 0.9 s.

The breach is a bug. Laptops with the same operations gave different old words (`former_quote`) for a comment whose words had all been replaced: in one, `raft\nThe ` against `raft The tenant owes 1335 pounds.\nThe `.
Texts, permissions and every other view agreed. It showed in both surveys, in eleven comparisons. By reading, `former_quotes` in `dossier/remarks.rs` orders insertions and deletions by their arrival, which differs between laptops, where it needs their causal order.

There was no time to play the unchanged check by itself. Its stories are the same, and its judge gave the same verdicts on the 13 records that it could judge. `vouch` now passes, so `join --still-a-member` is fixed.

A build ran beside it at idle priority. The cause of the breach is that `former_quotes` orders edits by their arrival. It is open, with a story. Only a line of the editor's routing changed after this check.

## `make audit`, before and after the spares of removals

Both runs used optimized programs without link-time optimization, two or three storms at a time on four cores of a busy machine. Neither has passed whole.

| Program | Seeds | Result |
|---|---|---|
| `f5c52a4c` | 1 to 20 and 22. It was stopped once it had failed. | **Seed 20 broke *convergence* and *exhibits*.** An admin lost her log 0.6 s after a removal, which stayed a notice. |
| With [spares](last-of-trust.md#the-only-copy-of-a-removal) | 1 to 30, and 32; the last with hubs were still running | **Seed 20 broke *exhibits*.** The others broke nothing, and between them tested every promise. The members agreed within 6.8 s. |

In the second, a founder whose disk had been put back removed a junior who was removing him, and lost his log a second later. His side of the duel stayed a notice, so members rightly served him, and the check called him removed.
By reading, his spare could not be applied because a copy that is still listening left its unsent typing out of it. That is fixed, with a test, and the audit has not been run since.
The check excuses someone who is served on the notice of a lost grant or contest, and not of a lost removal that wins a duel. It was not changed.

## At 44cbb528, with the standing link to hubs and the backup that runs by itself

A checker who wrote none of the code listed what is newly promised, and added two profiles to [the patch](promise-checks-0.4.0.patch). The 22 others and their checks are unchanged. The patch's `all FOLDER` plays all 24.

| Promise | Where | Profile and check |
|---|---|---|
| While one of two hubs is dead, frozen or wiped, laptops use the other, and a wiped one is filled again | OPERATING, MAILBOX | `relief`, *relieved*, new |
| In company, edits reach a hub within their author's patience or soon after a pause, and her removals at once | MAILBOX | The same. It allows 15 s for a patience of 10, 10 s after a pause, and 3 s for a removal. |
| Whoever returns to the hubs alone has the work and the removal within 10 s, and gives the removed nothing | The brief | The same, and *secrecy* |
| A pushed alarm is heard on the link | MAILBOX | `push` |
| A backup runs unasked, shows no text, and brings back the key, the history and the exhibits | BACKUP | `stick`, *own-backup*, new |
| A kill, a full or absent stick and a full or rolled-back home take nothing from it, and a restoring that is killed goes on | BACKUP | The same |
| A snapshot that is read from disk shows what a replay does | FORMAT | `large`, *views* |
| A removal binds ahead of its past | PROTOCOL | `waiver`, `stranded` and `spoilt`, in part |
| One sync for a colleague's pack loses nothing | FORMAT | *saved*, for kills only. **No profile cuts the power.** |

Not checked either: a crowd of over ten, a colleague's posting of someone else's removal, the hub's pool, the shelf for newcomers, damaged snapshots or backups, and Windows.
The judge was told seven new lies, and caught them all. Both new profiles kept every promise in their one trial, seed 501, on a debug build.

The runs used optimized programs without link-time optimization, five at a time on 16 cores beside CI, at a load of about 80 on 32. No seed was run twice.

| Seeds | Profiles | Result |
|---|---|---|
| 520101 | All 24 | **23 kept every promise, `large` among them, and `push` breached *pushed*.** The members agreed within 2.5 s. |
| 520102 to 520104 | `relief`, `mailbox`, `stick` | All nine kept every promise. |

The breach is a bug, and no effect of load. A reader who reached only the hub heard of a removal 3.5 s after it was left there, where two are allowed. Nothing was lost or leaked.
She had learned of another 2.3 s before, so `pace.rs` took the alarm for explained, and waited up to a second for each member.

She would not have waited had she known that she was alone. But for 22 s she listed two partners from whom nothing came, though a connection should end after 5.5 s, and those counted as company.
The likely cause, which was not tested, is that their handshakes took three seconds, and QUIC waits at least three probe timeouts.

## At 9d64a5fc, with power cuts, suggestions, lockers, search and several computers

A checker who wrote none of the code added seven profiles and seven checks to [the patch](promise-checks-0.4.0.patch), whose `all FOLDER` now plays 31. **In the new ones four kills in five cut the power.** Each disk is an ext4 on
a loop device, which is shut down without flushing and mounted again. An unsynced file must be gone after each cut. That shares nothing with the project's own shim, and is kinder than it about a folder that nobody syncs.

| Promise | Where | Profile and check |
|---|---|---|
| Of edits that are sent at once, by scripts and the editor, each that is confirmed survives, also when every laptop and the hub fail together | The brief | `blackout`, *grouped* |
| The older promises hold under power cuts | | `brownout` and `nightshift`, which are `storm` and `mailbox` |
| A suggestion is in no text or search until it is accepted, and then once, though accepted apart or by a peer that dies. An excluded author's goes, unless it was accepted. | GUIDE | `redline`, *suggested* |
| After a crash, a search finds what the documents, comments and held exhibits say, and no excluded work | GUIDE | `frontpage`, *searched* |
| So does `news` tell what is unread, who is named and how many suggestions wait | GUIDE | The same and `redline`, *news* |
| A folder goes in once. What is called left can be fetched though its author and the hub lose power at that word. No wrong byte is written, and the removed get none. | LOCKERS, CLI | `locker`, *lockers* |
| `join --all` and `device link` bring the user's dossiers and no others, and finish after a power cut | PEOPLE | `devices`, *followed* |
| A lost computer's key is out within ten seconds of a steward's return. Its thief gets nothing later, and the other computer loses nothing. | PEOPLE | The same, *struck* |

Not checked: clerks and offices, `onboard`, offers, Word files, two hubs' lockers, a full locker, and a removed person who alters her program. One old check changed: *views* now takes an exhibit's new field `at_hub` for one laptop's own.
The judge was told 23 new lies, and caught them all. The first trials found three faults of the check itself: it read the warnings of `cat` as text, cut a camp off from its only route, and forgot that a word can come and go between two readings.

| Programs | Seed | Profiles | Result |
|---|---|---|---|
| A debug build of `dff470f7` | 602; 601 for `devices` | The seven new ones | **Six kept every promise, and `nightshift` breached *left-at-hub*.** |
| The release build of `9d64a5fc` | 603 | Those, and `paperwork`, `exhibits`, `move` and `push` | All eleven kept every promise, through 112 power cuts in the new ones. The members agreed within 1.3 s. |

They ran three or four at a time on twelve cores, at a load of 50 to 100 on 32. The audit's seed 25, with hubs, and its theft 37 broke nothing either.

The breach is a bug, which is also in `dd7fceab`, and which the second seed did not meet. A laptop lost power soon after each of its visits, and the hub was then emptied. For ten seconds she would not call her work left, since she might have missed a change of hubs.
The record of a mailbox is never synced, so her visit probably passed for a first one; deleting that record gives the same words. It errs on the safe side, and [is open](../docs/KNOWN_ISSUES.md#delays-and-stops), with a story.
To sync only that a hub was in use would not do, since the doubt after 30 days needs the time of the last visit too.

## `make audit`, in part, before and after the leaver

These ran two at a time on three cores, at a load of 70 to 130 on 32. Only seed 2 was run twice on one program, with two recorders.

| Programs | Seeds | Result |
|---|---|---|
| `91f36a78`, optimized without link-time optimization | 1 to 24, and 25 and 26 with hubs | **Seed 10 broke *synced*,** by [a bar that outlasted its reason](bugs/fallen_removal_bars_for_want_of_a_vote_that_is_here.md). Seed 18, which once leaked, kept *secrecy* and tested it. Only three tested all that they could. |
| A debug build with [the muster](untrue-reports.md), and storms with [the leaver](audit.md#storms-that-reach-each-promise) | 2, 10, 18 and 21; 28 and 29 with hubs; the thefts 37 to 42 | None broke a promise, and the members agreed within 8.3 s. Seeds 2 and 29 left *exhibits* untested, so a file is now attached before she leaves, and seed 2 then tested it. The others tested all that they could. |

The scheduler decides what comes of a seed, so neither 18 nor 10 need have met its fault again.

## At d2e6c0ca, with clerks, the backup's list and word beside a reading

A checker who wrote none of the code added four profiles and four checks to [the patch](promise-checks-0.4.0.patch), whose `all FOLDER` now plays 35. The new ones cut the power, amid the usual typing. No old check changed.
The release build ran five to seven profiles at a time on eight cores, beside CI. **The 31 earlier profiles kept every promise** with seed 840217, through 88 power cuts, and the members agreed within 1.9 s.

| Promise | Profile and check | Result |
|---|---|---|
| `offboard` is done only if the leaver is out on every steward's disk, names whom it awaits, and is done within 10 s of their return. Stewards and offices crash, or come back old, and offices empty. | `bureau`, *offboarded* | No report was done too soon. **Seed 840221 breached the last part.** |
| `onboard` that is killed and run again lets in the team once, and no removed key | `intake`, *onboarded* | Kept with 840217. Only one of its nine kills fell between two dossiers. |
| A restoring names what is missing, a power cut takes nothing from the stick, and rot is replaced | `gaps`, *named* | Every deleted file that mattered was named. **Seed 840217 breached the last part.** |
| Whoever returns sends nothing to someone whose removal the hub holds, though she has never read the mailbox, or is starved | `gate`, *gated* | Kept with 840217 to 840220. Of the three runs that were logged, one return asked for word beside its reading, on a hundredth of a processor. |

Neither breach loses or leaks anything. Each was repeated by hand, with a control.

- **A restored steward who has a dossier to herself is awaited for ever,** if it lists no hub. That copy listens for colleagues who do not exist, so she never answers for her rolls, and no report is done.
- **A file that a killed backup had finished is never read back or deleted.** Once it rots, each restoring reports a file as not restored, though everything came back.

The judge was told 13 new lies, and caught them all. The programs of `91f36a78` fail *offboarded* with a report that is done too soon, and *named* with a silent loss. In `gate` a last laptop has no hub, and must serve the removed person.

`bureau` was changed four times while it was written, and its check never. The last change made it harder, and found the breach. The other three stepped round waits that the guide does not mention:

- A clerk's running peer calls an office silent for about five seconds after that has crashed and started. Her signature is not sent until she signs again.
- A steward waits to hear a member who is online but has never joined, as [the rule](../docs/RULE.md#the-steward) says. She is alerted, and the leaver reads on meanwhile.
- A restored steward waits for a second member, as [the limits](../docs/LIMITS.md) say, and removes nobody in that dossier until then.

Not checked: cards and trustees as leavers, an office that is also a reader, offers, Word files, collision cards, the wait for a first copy, and a snapshot's surviving a power cut.

## At 33974c25, after the last fixes

All 35 profiles were played once on the release build, with seed 913377, fourteen at a time on 32 cores beside the simulator. **Thirty-two kept every promise.** No breach lost or leaked anything.

| Profile and check | Breach |
|---|---|
| `bureau`, *offboarded* | A report was not done 10 s after a steward came back from an old disk. It reads like the first breach above, and was not traced. |
| `gaps`, *named* | A restoring reported one file as not restored, and named nothing as missing. It reads like the second, and was not traced. |
| `mailbox`, *left-at-hub* | **New, though not a new bug:** this seed gives it twice out of two with `91f36a78`, `d2e6c0ca` and this build alike. The hub had been emptied three times in four seconds. An admin left her work there, was killed, and on starting again would not call it left, since she might have missed a change of hubs. Later an editor withheld her work, apparently because the hub was emptied again as she was collecting a removal. |

## At 5c669384, for 0.5.0

A checker who wrote none of the code played the 32 profiles of the shared check on the release build, once as they are and once with power cuts. **Of 64 runs 61 kept every promise, three breached, and none broke down.**
No breach is a new bug. Nothing leaked, no views differed, and the only saved edit that was lost went with damage that a story did and the laptop reported. The members agreed within 1.8 s of each heal.

| Seed | Faults | Runs | Clean |
|---|---|---|---|
| 1001300 | The profiles' own | 32 | 30 |
| 1001301 | Those, and 474 power cuts | 32 | 31 |

They ran six at a time on eight cores, beside CI, at a load of 25 to 62 on 32. No seed was run twice.

| Run and check | Breach | Whose fault |
|---|---|---|
| `mailbox` 1001300, *left-at-hub* | An editor came back from an old disk just after the hub was wiped. She heard one colleague there, left nothing for ten seconds, and said why. | [A known limit](../docs/LIMITS.md#restored-and-damaged-computers): a restored home leaves no work at a hub that was wiped |
| `rot` 1001300, *in-sync* and *sync-done* | Flipped bytes destroyed an admin's last edit, which no other laptop had. Her `sync` then finished, and her `status` called a colleague `in_sync`, though he lacked that edit. | The check's, by this reading. Both replies reported the loss in `damage`, and she no longer had the edit either. *saved* excuses such a loss, and these two checks do not. They were not changed. A script must read `damage` too, since that `sync` has no `caveat`. |
| `relays` 1001301, *intact* | A frozen hub was sent SIGHUP. On waking it said so, and stopped with status 0. | Not the product's. The check sends no such signal. The shell that had started the runs ended just then, and is the likely cause. |

[The patch](promise-checks-0.5.0.patch) to the shared check is one line: *views* takes an exhibit's `at_hub` for one laptop's own, as before. No other change of 0.5.0 needed one. The judge's self-test was not run again.
The profiles that only [the older patch](promise-checks-0.4.0.patch) has were not played, so these runs say nothing of suggestions, Word files, the bureau, several computers or the backup that runs by itself.
