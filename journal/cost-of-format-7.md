# What the fixes of format 7 cost

## Time

`tideline-lab bench catch-up --flood --typing 20 --trials 8 --link office`, by release builds on 32 quiet cores, alternately with `b38d5bc3`. Each run drew its own history.
The build had the fixes to agreement, syncing, the gate, removals, imports and backups, but not those to cards, restoring and pictures, nor the mends that followed their independent tests.

| Milliseconds, in three runs | `b38d5bc3` | With the fixes |
|---|---|---|
| A catch-up's median | 224, 217, 216 | 224, 211, 220 |
| Its worst | 234, 224, 229 | 240, 221, 232 |
| A keystroke's median | 2.6, 2.7, 2.7 | 3.0, 2.1, 2.5 |
| Its worst | 50, 53, 35 | 59, 30, 45 |

That is no difference. The hotel link, a start and getting online were to follow in each run, but the runs were given too little time, so **those are unmeasured**.

Independent tests found these, in single runs of an unoptimized build against an optimized one. Sixteen earlier exports make an import about ten times as slow as none. With 20 MB set aside, an import took 1.4 s and not 0.06,
*What changed* 0.7 s and not 0.01, and evidence of the latest version carried that excluded work. The simulator's new check takes it 16% longer.

## Bytes

A permission operation grows by 16, and the first edit after opening or a minute's pause by 19. The packaged program passed 30 MB, and was brought back to 29.8 by shorter unwinding tables and paths,
and by leaving out unused parts of SQLite. What that does to its speed is unmeasured.

## Availability

| Now waits | For |
|---|---|
| Any peer or command, beside a dead hub | 1.5 s on each new network |
| Peers, beside a hub that is still sending news | Up to ten minutes, where it was 30 s |
| A restored home | Two members, the sole trustee, a sound hub, or its user's own `sync --with` |
| `revoke --everywhere`, beside a dead hub | 8 s, and it then fails for the dossiers that it could not ask about |
| An import that may undo somebody's edit | Its user's answer |

## The later fixes

### Stranded removals

- Word to an outsider: +6 KiB (24 if he may not read its past), +230 bytes and one X25519 a person, once a stream. Word to a member: up to +6 KiB.
- One more round trip to a hub when a removal or newcomer comes with over 32 KiB of bodies.
- While others type, a sync with an incomplete or listening copy fails even if it has nothing to send.

### Bars and keys

- Format 7: setting 20 (word of a lost removal); a replacing grant lists the old key in `waives`; the records `showings` and `moved-unheard`. New alerts: `barred_key`, `awaits_showing`.
- An owner whose stolen key is revoked by one admin and replaced by another at once waits for an admin to keep the new key. An honest admin's invitees wait likewise if his removals from both dossiers cross.
- A dead hub of any dossier delays `--everywhere` by up to 8 s. While a link is open, an admin's page asks the hubs every 30 s.
- Another user who holds the port can have an open page ask for the passphrase; before, that took a reload.

### Backups

One unsynced record write per catch-up that brings something; two folder syncs per first copy; one small write per dossier when a hub's link breaks; one more hash per restored segment. The hub's Page has a new flag (has_lost_any). New files: dossiers/ID.partial, records given-up and doubted-mailbox-HUB. A stranger's lost junk and then a newcomer can open one needless gap.

### Restoring and cards

- Restoring several copies or several people's moves takes several saves. An `edit` of a document with struck words is planned on a copy.
- Listing comments and marks takes longer where much has been moved, and marks read each document once more. Neither was timed.

### The editor

Lists are read twice for each edit of lines. Undo refuses more often in a shared sentence. A disk that refuses the record of windows refuses the edit. New record `outdated-copies`; the editor's version gains `excluded`. A window asks for another dossier's status every 3 s while typing waits there.

### Word and Search

About 165 kB of the program (estimated from compressed files; no release build). The crate `tideline` includes web/src/text/letters.json and uses icu_properties, which was in the tree. Every Arabic or South Asian PDF, and any with a large picture, is named as perhaps not read whole.

### Slower, by an independent test

These are single runs on a busy machine, of an unoptimized build with the fixes against an optimized one without, so they overstate the cost.

| | Before | After |
|---|---|---|
| *What changed* after 64 turns in a document of 2 MB | 0.1 s | 5.5 s |
| `cat` of a document with 968 collisions | 0.1 s | 6.7 s |
| A page with sixty photographs | 287 MB | 692 MB |

### Timed against `b38d5bc3`

`tideline-lab bench catch-up --flood --typing 20 --trials 6 --link hotel` and `bench start --trials 10`, alternately, on 32 cores. The third run with the fixes waited 8 s for its host's processors.

| Three runs | `b38d5bc3` | `63d68a89` |
|---|---|---|
| Catching up with own work: median, ms | 434, 452, 427 | 456, 475, 426 |
| Worst, ms | 724, 751, 505 | 712, 706, 560 |
| With a colleague's: median, ms | 420, 421, 420 | 419, 422, 465 |
| Worst, ms | 424, 512, 429 | 431, 573, 535 |
| A start: median, ms | 108, 97, 108 | 105, 102, 176 |
| Memory, MB | 82, 81, 81 | 78, 77, 77 |

## Networks, load, restored homes and cards

- A first dial on a half-broken path takes 1.2 s more, and a refusal can be reported 2.4 s later. Peers wait 4 s, not 1.5, for a frozen hub. With one hub wiped and another silent, text waits for the admins for up to an hour.
- An overloaded peer with over five connections mends its tree more slowly, so withholders can delay an edit there past ten seconds.
- Trials of other holders were meant to add at most an eighth to a long fetch. An independent test saw 186 s where it had been 107.
- With no hub, a restored home that reaches only the trustee waits for a second member or for its user.
- A card that spans lines is read once more for each side, and one of over 32,000 characters is not checked. The latest version is credited by claimed time, so a wrong clock can take the credit.
- Each hub keeps 1 MiB more.

### Getting online

`tideline-lab bench get-online`, alternately, by builds without link-time optimization.

| Three runs, ms | `b38d5bc3` | `ffdee29e` |
|---|---|---|
| Median | 992, 1042, 973 | 983, 964, 894 |
| Worst | 1291, 1572, 1256 | 1206, 1227, 1186 |
| A hub dies or returns: worst | 3130, 3022, 3049 | 2750, 3161, 3163 |

### Release builds on every link

`tideline-lab bench catch-up --flood --typing 20 --prose /usr/share/common-licenses/GPL-3`, alternately, with four cases side by side on eight cores each. Each run drew its own history. A figure is the worse of the two sources.

| Three runs, ms: medians; worst | Trials of each source in a run | `b38d5bc3` | `ffdee29e` |
|---|---|---|---|
| Loopback | 12 | 62, 63, 48; 173, 169, 122 | 69, 73, 66; 135, 146, 128 |
| Office | 12 | 228, 240, 228; 261, 292, 238 | 227, 234, 240; 267, 316, 268 |
| Office, `--cold` | 6 | 393, 452, 301; 424, 515, 358 | 482, 404, 418; 505, 486, 491 |
| Office, `--shape forked-long-ago` | 3 | 371, 376, 366; 378, 801, 394 | 383, 373, 381; 443, 399, 382 |
| Hotel | 12 | 461, 457, 490; 565, 566, 702 | 482, 468, 458; 673, 624, 586 |
| Field | 4 | 2778, 3154, 4475; 3734, 6236, 5859 | 3472, 4457, 4175; 5562, 6323, 6417 |
| A keystroke during the cold catch-up | | 9, 14, 10; 196, 259, 150 | 20, 31, 30; 253, 241, 258 |
| A keystroke on the office link | | 2.6, 3.4, 2.7; 23, 65, 39 | 3.1, 3.5, 3.3; 109, 99, 76 |

Three differences stand outside the spread of the runs. The median on loopback is about 10 ms longer. A keystroke just after a start takes two to three times as long, and the worst keystroke on the office link about twice as long. None has been traced to a fix.
Both builds are slower here than [`95f388b` was](earlier-builds.md#once-connected-at-95f388b) on a machine to itself.

### Getting online, with the last fixes

`tideline-lab bench get-online`, alternately, by builds without link-time optimization, with three cases side by side. A third case, of five networks, was given too little time by either build.

| Three runs, ms: medians; worst | Trials in a run | `b38d5bc3` | `c59bc770` |
|---|---|---|---|
| `--online 30 --network home,hotel --absence lid` | 2 | 800, 814, 800; 989, 888, 1097 | 818, 870, 783; 992, 1151, 1191 |
| `--hubs 2 --absence hub-dies,hub-returns --history 50000` | 6 | 1244, 1382, 1110; 3028, 3197, 3064 | 1695, 1676, 1405; 3779, 3191, 3005 |

The second case's median is about 0.4 s longer. To keep the packaged program under 30 MB, `tideline-net` and `tideline-sync` are now built for size in it, as the node already was. These timings are of release builds, so what that costs is unmeasured.

The five networks were then timed side by side, on six cores each, with one trial of each of three absences.

| Three runs of 15 trials, ms | `b38d5bc3` | `9201d66a` |
|---|---|---|
| Median | 925, 923, 992 | 931, 930, 934 |
| Worst | 1225, 1242, 1237 | 1253, 1275, 1145 |
