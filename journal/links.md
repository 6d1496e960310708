# Links: an edit names only the permission heads

## The problem

Each edit named every head that its author had seen. So one keystroke by an honest person put all of a vandal's work
that still counted into the past of everything after it, and no later removal could make a peer forget it. With more
heads than one list could hold, the latest won, so a flood could push a revocation out of an edit's past. And since an id
held nothing secret, a removed editor recovered new text by guessing each keystroke and asking whether it was held.

The rule needs less. Of an edit it reads only `prev` and claims. Only a permission operation's past must hold all that
counted.

## Old against new

The standard dossier, two million keystrokes by 300 authors. The machine was busy, so bytes are firmer than times.

| | All heads | Permission heads |
|---|---|---|
| A catch-up, bytes for each operation | 7.8 | 6.8 |
| Applying everything | 560–570 ms | 620–660 ms |
| Loading without a snapshot | 220–260 ms | 260–270 ms |
| Peak memory | 110 MB | 108 MB |

I expected a clear gain in time, and there is none. The old lists were shared by all who had seen the same heads, so they
were already cheap, and the new figures also carry the copy-on-write tables and the smaller packs that arrived on the same
day. The gain is in what an edit drags along, and in code: that sharing is gone from the draft, the pack, the snapshot and
the verdicts. It had made an edit's size depend on which edit came first.

## What had relied on the old links

| | Now |
|---|---|
| `revoke --since` an edit kept that edit's past | It keeps what arrived before the edit, which is what `log` lists before it. The past alone would have excluded nearly all the target's work, or all of their other device's. |
| An admin's typing showed what the admin held, which ended "provisional" | Only the admin's peer can say. After its user signs, a peer spends half its changes of partner on admins. In a large dossier the mark can last longer than it did. Signed receipts that spread would be better, and are not built. |
| The audit worked out an edit's content from its id | `why` now gives the salt too. |

I considered letting admins alone go on linking everything. But admins type too, and would drag the junk along.

## Smaller decisions

- **The salt hashes the whole edit**, and not only `prev` and the heads. Otherwise two forks from one backup would share
  one, and someone who was let back in and read the first could guess the second.
- **Only new heads are named.** At first an edit named all the heads whenever any changed. An admin with 300 branches could
  then cost each colleague 13 kB of room with each 1.3 kB grant.
- **A revocation names only the ends that no earlier one has pinned.** It used to name every branch, each with a signature:
  about 50 kB a time in the standard dossier, whether or not anyone had typed.
- **What a replica signed last is kept in memory only.** On disk it would be copied with the home, and a restored backup
  would always fork, even after catching up. The price is about one fork each time that two copies are opened and used at once.
- **In a flood, authors take turns**, and then size decides. Keeping the oldest branches fails if the thief writes first, and
  keeping the latest fails if the owner does. Both are in the list of mutants.
