# Against Automerge, yrs, Loro and diamond-types

## The question

The aim was to catch up faster with signatures and permissions than others do without: ten times as fast as Automerge,
and faster than yrs and Loro.

## How it is measured

`make compare-rivals` runs `alternatives/rivals`: the native crates automerge 0.12, yrs 0.28 and loro 1.17, built with
our own release settings, in one run on one history. That is 2 million keystrokes of generated prose by 300 authors,
then 10,000 more on each of two sides, with a revocation on one that excludes work on the other. Every library builds
the full history. Each side's text is compared with Tideline's before the catch-up; after it, both sides must show the
same text, with exactly the expected characters.

Tideline is two real replicas: tips, compression, hashing, signatures, admission and the rule. The rivals get:

- one change for each turn of about 20 keystrokes, not one a keystroke, and four-byte author names;
- a history in which only the two sides are concurrent, while ours keeps dozens of authors concurrent throughout;
- their frames compressed as ours are, with the time for that not counted;
- Automerge: loading without checking its heads, remembered shared heads, and bundles with no protocol at all;
- yrs: garbage collection, and both encodings; Loro: its snapshot, and a run with all its lazy work done beforehand.

It also runs on shorter histories, and on three recorded editing sessions, of which one side lacks the last tenth. After opening, each
library types one character in the middle of the text. Tideline's is also signed and written to the disk.

## Results

These are the ranges of [six runs](figures/performance/rivals.jsonl), over every way that a library has to catch up: three seeds, each twice. Times are processor time, both
replicas' added up, with no network. Four such runs or benchmarks shared a virtual machine of eight cores. The difference is 20,000 operations, or 2,000 in the shortest history.

| Catching up, ms | Tideline | yrs | Loro | Loro, just loaded | Automerge |
|---|---|---|---|---|---|
| 2,000,000 | 33–52 | 32–51 | 216–342 | 8,220–14,000 | 846–1,830 |
| 200,000 | 34–49 | 4.9–8.8 | 131–227 | 275–451 | 155–293 |
| 20,000 | 8.6–13 | 0.4–0.7 | 21–24 | 30–34 | 23–29 |
| `automerge-paper` | 16–19 | 4.2–5.5 | 2.8–3.7 | 16–26 | 167–206 |
| `json-crdt-patch` | 4.0–4.7 | 0.7–1.2 | 1.0–1.4 | 3.7–5.3 | 49–65 |
| `friendsforever` | 2.2–3.0 | 0.2–0.5 | 1.5–1.6 | 4.5–5.8 | 15–18 |

| Sent, kB | Tideline | yrs | Loro | Automerge |
|---|---|---|---|---|
| 2,000,000 | 62–66 | 127–219 | 37 | 43–331 |
| 200,000 | 68–69 | 37–47 | 35–36 | 41–114 |
| 20,000 | 19–21 | 6.2–7.1 | 6.0–6.3 | 5.8–13 |
| `automerge-paper` | 13 | 17–30 | 14 | 17–19 |
| `json-crdt-patch` | 7.1 | 7.0–12 | 4.9 | 6.6–7.5 |
| `friendsforever` | 5.4 | 3.6–5.1 | 2.7 | 3.5–8.4 |

| File to text, ms | Tideline | yrs | Loro | Automerge |
|---|---|---|---|---|
| 2,000,000 | 86–120 | 399–473 | 15–70 | 2,990–4,120 |
| 200,000 | 12–19 | 18–38 | 1.9–2.7 | 201–311 |
| 20,000 | 6.5–9.5 | 1.9–2.6 | 0.7–0.9 | 25–28 |
| `automerge-paper` | 7.2–8.7 | 12–14 | 1.8–2.2 | 236–456 |
| `json-crdt-patch` | 4.4–5.6 | 3.5–4.5 | 0.8–1.1 | 117–165 |
| `friendsforever` | 3.0–5.2 | 1.1–1.9 | 0.7–0.9 | 27–30 |

| The first keystroke after that, ms | Tideline | yrs | Loro | Automerge |
|---|---|---|---|---|
| 2,000,000 | 9.2–38 | 17–22 | 3,740–6,330 | 88–135 |
| 200,000 | 1.2–2.1 | 0.2–2.0 | 44–78 | 6.0–13 |
| 20,000 | 0.9–1.4 | 0.02–0.04 | 1.0–1.6 | 0.6–1.0 |
| `automerge-paper` | 0.9–1.6 | 0.2–0.4 | 16–24 | 0.3–0.4 |
| `json-crdt-patch` | 0.9–1.4 | 0.04–0.1 | 3.2–5.2 | 0.1–0.3 |
| `friendsforever` | 0.8–1.5 | 0.02–0.08 | 1.5–2.6 | 0.3 |

| Memory after that keystroke, MB | Tideline | yrs | Loro | Automerge |
|---|---|---|---|---|
| 2,000,000 | 49–56 | 50–51 | 39 | 323–334 |
| 200,000 | 15–16 | 11 | 12 | 40–41 |
| 20,000 | 11–12 | 6.1–6.4 | 8.6–8.8 | 11 |
| `automerge-paper` | 13–14 | 8.3–8.6 | 10 | 69 |
| `json-crdt-patch` | 11–12 | 6.8–7.1 | 8.8–9.1 | 38 |
| `friendsforever` | 11 | 6.2–6.5 | 8.8–9.0 | 10–11 |

| Disk, MB | Tideline | yrs | Loro | Automerge |
|---|---|---|---|---|
| 2,000,000 | 25–26 | 3.9 | 5.8 | 3.2 |
| 200,000 | 3.1–3.2 | 0.4 | 0.6 | 0.3 |
| 20,000 | 0.6 | 0.04 | 0.07 | 0.03 |
| `automerge-paper` | 1.9 | 0.2 | 0.2 | 0.1 |
| `json-crdt-patch` | 0.7 | 0.07 | 0.09 | 0.04 |
| `friendsforever` | 0.4 | 0.03 | 0.06 | 0.03 |

Tideline also makes the operations durable on both sides, which no rival was asked to do. SQLite and its fsync are left
out of its catch-up, and took another 4–14 ms of elapsed time. In one earlier run, beside a benchmark that was filling the machine's memory, its opening took 195 ms.

**The aim is met against Automerge on long histories, and missed against yrs.** We are level with yrs at 2 million, where the aim was half, and
five to ten times slower at 200,000, where it was level. Its cost grows with the history, because every update carries all deletions ever made.
Ours depends on the difference alone.

**We have become slower.** The same catch-up took 23–30 ms before records, salts and recomputed ids, and before short witnesses halved its bytes. The rivals' times have
barely moved, so it is not the machine. One profile was flat: of 232 samples, 43 were in reading and hashing records, 38 in signatures, 46 in encoding and storing the block, 26 in
making the pack and 17 in deciding. We did not time the changes one by one.

**Where the rivals win:**

- **yrs and a warm Loro, on every recorded session.** yrs is three to ten times as quick. We hash each keystroke, and they hash nothing.
- **Loro, on bytes**, by 1.7 times at 2 million. It was three.
- **All three, on disk, by 4 to 8 times** at 2 million. [Ids](hashes.md) are 9.6 MB of our 25, and the text and the signatures are in both the log and the snapshot.
- **Loro, on opening.** But it puts its work off: from a file to a first keystroke it takes 3.8 s or more, yrs 0.4 s, and Tideline 0.1 to 0.15.

## diamond-types

It was added later, at about `beaf2473`. Version 1.0 gets the same linear history as the others, and is told the common version for nothing, since the crate has no protocol to find it.
Its patches are compressed by the harness, untimed. It opens by replaying its log; a program that also kept the text could open sooner. [An earlier page](earlier-performance.md#beside-the-others) has three runs of all five at 2 million.

| Tideline; diamond-types | Catching up, ms | Sent, kB | File to text, ms | Memory, MB | Disk, MB |
|---|---|---|---|---|---|
| 2,000,000, three runs | 35–48; 3.0–3.2 | 73–186; 18 | 90–104; 63–98 | 56–70; 31 | 33–35; 1.75 |
| `json-crdt-patch`, one | 3.6; 0.21 | 7.9; 3.5 | 4.2; 1.3 | 13; 5.9 | 0.77; 0.04 |
| `friendsforever`, one | 2.4–2.9; 0.09 | 5.6; 2.0 | 4.9; 1.0 | 13; 5.8 | 0.44; 0.03 |

**It wins every column**: by 11 to 30 times in catching up, 2 to 10 in bytes, and 15 to 20 on disk. Only opening at 2 million is close. It signs nothing, keeps plain text only, and when an author forks
its two sides differ with no error. In these runs yrs also caught up sooner than we did at 2 million, in 24–26 ms. `automerge-paper` gave no figure: it was stopped after 100 s, before it had printed its first line,
which comes once Tideline has signed the session. We have not found why.

## What each does

| | Tideline | Automerge | yrs | Loro |
|---|---|---|---|---|
| Proves who wrote what, and enforces removals | yes | no | no | no |
| Hashes what it receives | each keystroke | each change | no | a checksum |
| Keeps deleted text, and shows old versions | yes | yes | not as set here | yes |
| Rich text, maps, lists | rich text | yes | yes | yes |
| When an author restores a backup and types on | converges | fails: "duplicate seq" | diverges, no error | diverges, no error |

The last row is measured, in every run, on a history of 20,000.

## Wrong turns

- Loro's first figure was 11 s. A profile of a shorter history showed it decoding its text and working out the version
  of each change, which it puts off when it loads. Hence the warm run, fifty times as fast. Both figures are given, since a
  laptop that has just started cannot have Loro's quick load and its quick catch-up together.
- Automerge at first seemed slower for having met before, with 3.3 MB sent. The fault was ours: the remembered heads that
  we gave it were far too old.
- Finding a position in yrs walks the text, and a document has one author, so the history is fed to it as the updates that
  300 documents would have sent. The comparison of texts shows that these are right.
