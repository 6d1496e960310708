"""Ann makes a dossier, writes in it and attaches a deed, before it has synced. The small first block, which founds it, is spoilt.
`excluded` lists her text and the deed, and offers `restore --all`. That points to `accept-loss --half-copy`, which points to a sync with nobody.
The deed's file and the block with its key are intact, but no command gives it back.

Promises: 90 (edits after a lost one can be restored), 25, 1.
Right result: some command gives the deed back, such as `fetch`, or a `restore --all` into a new dossier.
Cause: with no founding she is no member of an incomplete copy, so `restore` and tideline damage.rs `accept_half_copy` refuse, and `fetch` looks at no stranded exhibit.
"""
from office import *
from disks import *
from moves import attach, fetch


def story():
    ann = Peer("Ann")
    old = ann.ask("new", "d")["dossier"]
    founding = rows(log_of(ann))
    ann.type("My whole story.")
    deed = attach(ann)
    if FAULT:
        spoil(ann, founding)
    for step in ["excluded"], ["accept-loss", "--yes"], ["accept-loss", "--yes", "--half-copy"], ["restore", "--all"]:
        ann.show(step[0], old, *step[1:])
    if all(fetch(ann, dossier=it["id"]) != deed for it in ann.ask("list")):
        yield "`excluded` offers the deed, but neither `restore` nor `fetch` gives it back"


tell(story)
