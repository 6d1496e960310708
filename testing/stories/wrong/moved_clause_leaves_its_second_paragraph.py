"""Alt+Up moves a clause without its second paragraph, or the sub-clauses after that. They are left under another clause, unmarked.

Promises: 48 (the guide: "Move a paragraph up or down, with its sub-clauses", and a clause's second paragraph "stays set in under it").
Right result: the whole clause moves.
Cause: web/src/editor/reordering.ts:56-65 give a paragraph that is set in no depth, so it ends the clause.
Needs: chromium
Fails with: the tenant's exception is now the landlord's
Known issue: Editing keys
"""
from office import *
from texts import *
from clients import *
from browser import Page

ALT, ARROW_UP = 1, 38
FIRST = [("number 0", "The landlord shall repair the roof.")]
SECOND = [
    ("number 0", "The tenant shall pay the rates."),
    *[("indent 1", "This does not apply:")] * FAULT,
    ("number 1", "in the first year."),
]


def story():
    (ann,) = team("Notes.")
    apart(ann)
    lease = make(ann, "lease", ["Lease", *FIRST, *SECOND])
    before = ann.cat("lease")
    page = Page()
    page.visit(ann, "write", "lease")
    page.select(before.index("tenant"))
    for kind in "rawKeyDown", "keyUp":
        page.call("Input.dispatchKeyEvent", type=kind, key="ArrowUp", windowsVirtualKeyCode=ARROW_UP, modifiers=ALT)
    page.wait(lambda: ann.cat("lease") != before)
    page.settle()
    if reading(ann, lease)[1:] != SECOND + FIRST:
        yield f"the tenant's exception is now the landlord's: {[' '.join(it).strip() for it in page.lines()[1:]]}"


tell(story)
