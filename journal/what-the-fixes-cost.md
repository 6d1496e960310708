# What the fixes of 0.2.0 cost

The fixes rewrote how a line and a move are signed, added bare relaying of removals, moved the API into a library, and built releases in one codegen unit.
None of that had been timed, and a replay of `automerge-paper` had printed nothing in 100 s, which looked like a regression in signing keystrokes.

Release builds of `0035fbc6` and `fdd9d7f9` took three turns each on a quiet virtual machine of 32 AMD EPYC cores. In each turn the two catch-ups ran side by side on eight cores each, and the three replays on four each.
**Nothing that was measured got clearly worse, but the catch-ups are incomplete and saves were not measured.**

## Replaying typing

| `tideline-lab trace`, seconds in each turn | `0035fbc6` | `fdd9d7f9` |
|---|---|---|
| `json-crdt-patch` | 6.10, 4.95, 5.44 | 6.31, 5.49, 5.26 |
| The first 40,000 transactions of `automerge-paper` | 4.94, 4.92, 5.29 | 4.42, 4.72, 4.48 |
| All of it | stopped at 45 | stopped at 45 |

Both builds gave the same texts. The suspicion was not borne out: `0035fbc6` itself took 83 s for the whole of `automerge-paper`, once, on a busy machine, and the command prints only at its end.
The newer build was not timed to the end, so a cost that appears only in a longer document is not ruled out.

## The standard catch-up

The command was `tideline-lab bench catch-up --flood --typing 20 --trials 10 --seed 1 --prose /usr/share/common-licenses/GPL-3`, with and without `--link office`.
We gave it 80 s, which was a mistake: every run was stopped before its summary, and only the last lines of its progress were kept. These are all the trials from a colleague that those lines show.
They are few, and not the same trials for both builds. A save's times are only in the summary. Allow three minutes, or pass `--source own`.

| Milliseconds, with the trials' numbers | `0035fbc6` | `fdd9d7f9` |
|---|---|---|
| Loopback, first turn | 1–3: 196, 97, 77 | 2–6: 67, 55, 71, 71, 61 |
| Second | 1–5: 156, 69, 58, 75, 64 | 4–8: 71, 71, 52, 68, 67 |
| Third | 4–8: 67, 65, 58, 66, 63 | 3–7: 64, 57, 54, 59, 51 |
| Median, without first trials | 66 | 64 |
| Office, first turn | none reached | 1: 253 |
| Second | 1–2: 258, 234 | 1–4: 222, 231, 233, 247 |
| Third | 1–4: 253, 232, 231, 240 | 1–4: 242, 229, 235, 236 |
| Median | 237 | 235 |
| Bytes on the office link: first trial; later ones | 104; 143–144 kB | 104–105; 142–145 kB |

Of the trials of the laptop's own work on the office link, the lines show two of `0035fbc6`, at 140 and 141 kB, and one of `fdd9d7f9`, at **209 kB**. We do not know whether that one is chance.

## In brief

| Three alternating runs on a quiet machine, medians | `0035fbc6` | `fdd9d7f9` |
|---|---|---|
| The standard catch-up on loopback | 66 ms | 64 ms |
| On the office link | 237 ms | 235 ms |
| Its bytes there, with typing | 143 kB | 144 kB |
| Replaying the editing trace `json-crdt-patch` | 5.4 s | 5.5 s |
| The first 40,000 transactions of `automerge-paper` | 4.9 s | 4.5 s |

The catch-ups are 6 to 15 trials from runs that were cut short, and a save was not timed.
