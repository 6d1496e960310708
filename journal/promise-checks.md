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
