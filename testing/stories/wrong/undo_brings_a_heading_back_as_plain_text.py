"""Select a heading's whole line, type, and undo: its words come back as plain text, for everyone.

The line is selected with Shift+Down, which takes in its ending, as a triple click does.

Promise: 46.
Right result: the document is as it was.
Cause: web/src/editor/history.ts:138-140 keeps no style for the line in which the edit began. The undo is then treated as typing, and
web/src/editor/state.ts:114-117 makes plain whatever lines go in at the start of a heading.
Fails with: after the undo the lease reads
Known issue: Undo
"""
from office import *
from clients import *
from drafting import *

LINES = [("", "Terms"), ("heading 2", "Payment"), (CLAUSE, "Rent is 400 a month."), (CLAUSE, "The deposit is 800.")]


def story():
    ann, page = founder("Ann"), Desk()
    lease = make(ann, "lease", LINES)
    text = ann.cat("lease")
    page.visit(ann, "write", "lease")
    page.select(text.index("Payment"))
    page.keys("Shift+ArrowDown" if FAULT else "Shift+End")
    page.type("X")
    page.wait(lambda: "X" in ann.cat("lease") and "Payment" not in ann.cat("lease"))
    page.settle(1)
    page.press("z", control=True)
    page.wait(lambda: ann.cat("lease") == text)
    page.settle()
    if reading(ann, lease) != LINES:
        yield f"after the undo the lease reads {reading(ann, lease)}"


tell(story)
