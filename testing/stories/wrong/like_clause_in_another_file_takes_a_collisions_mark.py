"""Two leases have the same clause, and Ben changes its figure in the second. One import of Ann's deletes it there, and moves it in the first.
The second then reads "held by Smith.28" with no mark, and his figure is offered in the first.

Promise: 34 and 61.
Right: the collision is marked in the second lease. In the control she leaves the first alone.
Cause: tideline-core dossier/merge/collision/moved_lines/noting.rs, `matches`, paired cuts and pastes by their text across documents, with no preference for a cut in the same one.
"""
from office import *
from texts import *

FIRST, NOTICE = "The tenant may sublet the flat.\nThe deposit is held by Smith.\n", "Notice of 14 days must be given.\n"
LAST = "Keys stay with our agent at all times.\n"


def story():
    ann, ben = team("start", "Ben")
    for name in "ab":
        ann.put(name, FIRST + NOTICE + LAST)
    hear(ben, ann)
    ann.ask("export", "d", PLACE / "work")
    change(ben, "14", "28", document="b")
    hear(ann, ben)
    if FAULT:
        (PLACE / "work/a.md").write_text(NOTICE + FIRST + LAST)
    (PLACE / "work/b.md").write_text(FIRST + LAST)
    ann.ask("import", "d", PLACE / "work")
    if "Smith.28" in ann.cat("b") and not marks(ann, "b"):
        yield f"the second lease has no mark, and reads {ann.cat('b')!r}"


tell(story)
