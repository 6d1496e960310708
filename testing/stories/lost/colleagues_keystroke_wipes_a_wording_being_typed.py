"""Ann presses Edit on a collision's card, and types a wording of her own. Ben changes a word of that sentence meanwhile. Her box closes, and what she typed is gone, with no notice.

It was not yet saved. A comment's draft, by contrast, outlives its box and a reload.

Promise: 44 (typing that no longer fits is shown as unsaved until discarded), in spirit.
Right result: her words are still in the box, or elsewhere on the page.
Cause: web/src/screens/Collisions.tsx keys each card by the collision's id, which changes with its text, and keeps the draft only in that card's textarea.
CONTROL=1: Ben changes another sentence.
"""
from office import *
from texts import *
from clients import *
from drafting import *

DRAFT = "The rent is 700 pounds a month, as agreed on the telephone."


def story():
    ann, ben = team("The rent is 400 pounds a month.\nNotice is in writing.\nSigned by both.\n", "Ben")
    change(ann, "400", "500")
    change(ben, "400", "900")
    meet(ann, ben)
    apart(ann)
    page = Desk()
    page.visit(ann, "write", "story")
    page.click("^Edit…")
    page.fill("textarea", DRAFT)
    change(ben, *(("month", "week") if FAULT else ("both", "all")))
    hear(ann, ben)
    page.settle()
    if page.offers("^Edit…"):
        page.click("^Edit…")
        page.settle(1)
    if DRAFT not in page.text() + (page.js("document.querySelector('textarea')?.value") or ""):
        yield "the wording that Ann was typing is gone"


tell(story)
