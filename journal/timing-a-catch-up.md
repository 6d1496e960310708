# Timing a catch-up

`tideline-lab bench catch-up` is the yardstick for every later version, so what it counts is fixed here.

## Decisions

- **When the clock stops.** When each peer's API says that it has stored and decided the last operation of
  every log that it lacked. The dialler's own word that it is done would trust the thing being measured.
  Digests read the whole text, so each peer is asked for its digest and its tips straight after the clock stops, and the lab
  works out what that version must show. At first, with typing on, the digests were compared only after a second, untimed sync had
  let the last keystrokes cross. That sync would have mended anything that the timed one had left undone. A test now stops the
  clock before anything can have arrived: the old check passed it.
- **Many trials.** Each needs a fresh difference and a fresh removal, and 300 of them on one pair would add
  six million operations to a history of two. A new pair for each would mostly time the writing of homes.
  A pair serves ten, so the history is never more than a tenth over.
- **Where the laptop's side came from.** At first it was imported from a file, so all of it looked unshared and went in the early pack.
  That flattered us by half a round trip. Every case is now also timed with that side handed over by a third member, who then goes offline.
  The same differences are used for both, and the source with the worse p99 is the one reported.
- **Cold** restarts both peers inside the timed part. The operating system's file cache stays warm.
- **A time-out** counts as its full length, and fails the command.
- **Bytes** are all the UDP payload that both sent, with the handshake and acknowledgements.
- **A keystroke** is timed from when it was due, not from when it was sent, or a stall would hide all but
  one of the keystrokes that it delays.
- **The floor** is two round trips, the compressed packs on the slower direction of the link, one hash an
  operation and one fsync. The last two are measured in each trial.

The first `forked-long-ago` was too kind. One author on each side wrote on an old backup, but nobody
continued that author's main branch, so the peers needed one round, as with no fork at all. Now busy authors
fork while they may also be typing on the other side, and it takes two.

## First figures

From before snapshots. The machine had 32 cores and a load of over 100, so these are pessimistic: with the
machine quieter, twelve loopback trials had a median of 34 ms, and `start` took 340 ms. Only the first row has
enough trials for a p99, which was 85 ms. No trial timed out. There was no orphan flood.

| Case | Trials | Median, ms | Worst, ms | Floor, ms | Bytes an operation |
|---|---|---|---|---|---|
| Loopback | 300 | 43 | 97 | 8 | 7.7 |
| with 100 keystrokes a second on each side | 30 | 44 | 62 | 8 | 8.2 |
| chain | 20 | 40 | 45 | 8 | 7.5 |
| wide | 20 | 41 | 84 | 8 | 8.4 |
| one spot | 20 | 39 | 55 | 8 | 7.4 |
| forked long ago, on the quieter machine | 10 | 24 | 26 | 2 | 8.6 |
| pastes | 20 | 88 | 133 | 8 | 51 |
| all on one side | 10 | 48 | 68 | 8 | 7.5 |
| runs of one keystroke | 5 | 108 | 120 | 8 | 14.3 |
| a history of 20 million | 10 | 62 | 77 | 8 | 7.9 |
| Office | 30 | 266 | 298 | 173 | 7.6 |
| cold | 20 | 686 | 873 | 173 | 7.8 |
| Hotel | 20 | 530 | 1,654 | 380 | 7.7 |
| cold | 10 | 771 | 884 | 380 | 7.8 |
| Field | 10 | 4,134 | 4,988 | 2,348 | 9.3 |

An earlier set of five trials each, run beside a build, was worse: medians of 97 ms for the chain, 139 ms for
the wide shape (191 ms at worst) and 128 ms for one spot.

| | Figure | Target |
|---|---|---|
| Keystroke to durable during a catch-up | 11 ms median, **39 ms** p99 | 10 ms |
| First copy | 1.8 s, 3.5 MB | 4 s, 30 MB |
| Start to readable text | **432 ms** | 200 ms |
| An open dossier | **123 MB** of memory, 69 MB of disk | 120 MB, 100 MB |
| Idle with 22 dossiers | **44 MB** (34 MB just after starting), 0.03% of a core | 30 MB, 1% |

`bench laptop` did not finish at its full size, twice: the second run was stopped five minutes after its
dossiers were made. The cause had not been found when this was written. With 22 dossiers of 500,000 operations, the
open one took 0.35 s and all took 2.2 s; with four of two million, 0.57 s and 1.8 s.
