# Checking that one history shows one document

A restart [renumbered clauses](bugs/restart_renumbers_clauses_and_drops_marks.md) although tests reloaded snapshots. They compared a digest that left out records of lines and marks, and the tests of lines never reloaded.

## The check

`observe`, in `testing/core-tests`, lists all that a user can see, by id. `paths` compares that between a live replica and one that is reloaded, set aside and brought back, shuffled, freshly copied, or read as a past version.

- The core's stories try every path whenever people meet, and after each story of lines.
- Each day of the simulator tries one member and one path, and compares that member with the pool of all.
- The audit may not link the core. It compares the API's answers between peers with equal logs or equal digests, on a lease whose heading has been deleted.

## The digest

| Option | Verdict |
|---|---|
| Hash the marks themselves | A survey of a full-sized dossier takes about a second, which every `status` and `sync` would pay. A past version has no survey at all. |
| Hash the records, marks and choices that count | Most collisions have no operation of their own |
| **Hash the records of lines in force, and the last edits that count** | Chosen. Marks, places of comments and authors follow from those edits, and the check shows that replicas with one digest agree on them. |

So undoing an edit no longer brings the earlier digest back, and every digest has changed. A fault in the index of collisions would be caught by the check, and not by the digest.

## What still goes by arrival

`log`, the history of permissions and the slider of *History* list concurrent operations as they arrived. Claimed times are unsigned, and depend on which signatures a laptop has kept.
A laptop [keeps the first origin](bugs/forked_account_hides_a_bar.md) that a mover names, since an order by id would let him replace it at will.
