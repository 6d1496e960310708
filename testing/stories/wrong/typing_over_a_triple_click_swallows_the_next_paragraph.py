"""Triple-click a clause and type: the next paragraph is joined to it. A clause loses its number, or a table its header row.

Promise: 48.
Right result: only the paragraph that was clicked changes.
Cause: web/src/editor/pointing.ts:79 leaves a triple click outside a table to CodeMirror, which selects the line feed too. That holds the next
paragraph's style, and typing replaces it. web/src/editor/cell-bounds.ts:42-45 takes this for whole lines, so it does not guard the row.
Fails with: Payment is due in 30 days
Known issue: Editing keys
"""
from office import *
from clients import *
from drafting import *

LINES = [("", "Terms"), *[(CLAUSE, it) for it in ("Supply is monthly.", "Payment is due in 30 days.", "The prices follow.")]]
LINES += [("row", "Item\tQty\tPrice"), ("row", "Sand\t200\t15"), ("", "Signed.")]
RETYPED = {"The prices follow.": "These are the prices.", "Supply is monthly.": "Supply is weekly."}


def story():
    ann, page = founder("Ann"), Desk()
    contract = make(ann, "contract", LINES)
    page.visit(ann, "write", "contract")
    for old, new in RETYPED.items():
        page.triple_click(old) if FAULT else page.select(ann.cat("contract").index(old), len(old))
        page.type(new)
        page.wait(lambda: new in ann.cat("contract") and old not in ann.cat("contract"))
    page.settle()
    if reading(ann, contract) != [(style, RETYPED.get(text, text)) for style, text in LINES]:
        yield f"the contract reads {reading(ann, contract)[1:]}"


tell(story)
