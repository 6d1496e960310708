"""Ann deletes a clause in her exported file. Ben has meanwhile moved it up and changed one word. Import says "needed no change", and the clause stays, unmarked.

So it is for a line of under sixteen bytes that he has only moved. The move was noticed: the same edits get a card if his reach her just after the import.

Promises: 67 (an import brings what you changed), 61.
Right result: the clause is marked in its new place, and her deletion is on offer.
Cause: tideline content/documents/merge.rs `is_gone` knows a move only by finding the very same words, of TELLING_BYTES or more, in what was written since.
Otherwise it takes Ben's cut for her deletion, made already, and nothing is signed.
CONTROL=1: Ben's edits reach her just after the import, and not just before.
"""
from office import *
from texts import *
from clients import *
from drafting import *

PENALTY = "The tenant pays a penalty of 500 pounds for leaving early."


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    make(ann, "lease", [(CLAUSE, it) for it in ("The rent is 400 pounds a month.", PENALTY, "Notice is in writing.")])
    meet(ann, ben)
    ann.ask("export", "d", PLACE / "work")
    file = PLACE / "work/lease.md"
    file.write_text(file.read_text().replace(PENALTY + "\n", ""))
    move_up(ben, "lease", PENALTY)
    retype(ben, "lease", "", "pays", "owes")
    if FAULT:
        hear(ann, ben)
    is_done = ann.show("import", "d", file.parent).returncode == 0
    meet(ann, ben)
    if is_done and "penalty" in ann.cat("lease") and not cards(ann, "lease"):
        yield f"the import succeeded, but her deletion was not saved, and nothing is marked: {ann.cat('lease')!r}"


tell(story)
