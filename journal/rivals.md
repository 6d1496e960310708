# Against Automerge, yrs and Loro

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

## Results

Three fresh seeds, best to worst. Times are processor time, both replicas' added up, with no network, on a machine that
was busy with other work.

| Catch-up | Time | Times ours | Bytes | One-way trips |
|---|---|---|---|---|
| **Tideline**, having met | **23–24 ms** | 1 | 117–120 kB | 2 |
| **Tideline**, never met | 23–30 ms | 1.0–1.3 | 117–120 kB | 3 |
| yrs, second encoding | 31–35 ms | 1.3–1.5 | 128 kB | 3 |
| yrs, first encoding | 31–34 ms | 1.3–1.5 | 218–219 kB | 3 |
| Loro, warm | 207–277 ms | 9–12 | **37 kB** | 3 |
| Loro, just loaded | 11.5–11.9 s | 490–510 | 37 kB | 3 |
| Automerge, bundles, having met | 1.07–1.20 s | 46–51 | 42–43 kB | 2 |
| Automerge, sync, having met | 1.08–1.39 s | 46–59 | 88–90 kB | 3 |
| Automerge, sync, never met | 1.30–1.57 s | 55–67 | 328–330 kB | 3 |

Tideline also makes the operations durable on both sides, which no rival was asked to do. SQLite and its fsync are left
out above, and took another 10–34 ms of elapsed time on the shared disk (3.8 ms in the best of the earlier runs).

| Opening, in a process of its own | File to text | Saved | Memory afterwards | At most |
|---|---|---|---|---|
| Tideline | 163–169 ms | 74 MB | 102 MB | 113 MB |
| yrs | 223–478 ms | 3.9–4.0 MB | 50 MB | 54 MB |
| Loro | **18–20 ms** | 5.8 MB | **24 MB** | 24 MB |
| Automerge | 2.6–3.9 s | **3.2 MB** | 327–338 MB | 529 MB |

**The aim is met against Automerge and Loro, and only narrowly against yrs.** Count our fsync, which yrs does not do, and
the two are level, or yrs is ahead.

One more run at `4ede672`, on a quieter machine, told the same story a little more kindly: 17–19 ms for Tideline and 3.6 more to
write, 28 for yrs, 184 for Loro and 957–1,215 for Automerge. Opening took 141, 230, 16 and 2,116 ms.

**Where the rivals win:**

- **yrs, on shorter histories, by far.** With 200,000 keystrokes of history and the same difference it took 4 ms, and we
  still took 25 (one run). Its cost grows with the history, because every update carries all deletions ever made. Ours
  depends on the difference alone, and at 2 million the lines have only just crossed.
- **Loro and Automerge's bundles, on bytes, by three times.** Of our 120 kB, 48 are the signatures that go with the
  revocation (`journal/signatures.md`) and 23 are tips and receipts.
- **All three, on disk, by 13 to 23 times; Loro and yrs on memory.** Ids are 64 MB of both (`journal/hashes.md`).
- **Loro, on opening, by nine times.** And in five earlier runs yrs opened in 184–262 ms, so our lead there is slight.

## What each does

| | Tideline | Automerge | yrs | Loro |
|---|---|---|---|---|
| Proves who wrote what, and enforces removals | yes | no | no | no |
| Hashes what it receives | each keystroke | each change | no | a checksum |
| Keeps deleted text, and shows old versions | yes | yes | not as set here | yes |
| Rich text, maps, lists | no | yes | yes | yes |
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
