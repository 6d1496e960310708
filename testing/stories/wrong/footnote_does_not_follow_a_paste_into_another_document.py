"""A sentence with a footnote is copied into another document. Its reference comes, its note does not, and nothing is said.

Promise: 50 (a paste keeps formatting, and says what it left out).
Right result: the note comes too, or the page says that it was left out.
Cause: web/src/editor/transfers.ts:76-83 puts only the selected paragraphs on the clipboard, where a reference is a mere label
(web/src/export/html.tsx:106). web/src/editor/insertion.ts:20 never asks whether this document has a note with that label.
Fails with: Payment is due within 30 days
Known issue: Editing keys
"""
import re

from office import *
from clients import *
from drafting import *

SENTENCE, NOTE, OPENING = "Payment is due within 30 days.†", "Meaning working days.", "The contract says: "


def story():
    ann, page = founder("Ann"), Desk()
    make(ann, "contract", [OPENING, SENTENCE, ("note days", NOTE)], [("note", "†", "days")])
    make(ann, "letter", [OPENING, "Yours faithfully"])
    target = "letter" if FAULT else "contract"
    page.visit(ann, "write", "contract")
    page.select(len(OPENING) + 1, len(SENTENCE))
    page.keys("Control+c")
    page.visit(ann, "write", target)
    page.select(len(OPENING))
    page.keys("Control+v")
    page.wait(lambda: ann.cat(target).startswith(OPENING + "Payment"))
    page.settle()
    lines = reading(ann, id_of(ann, target))
    has_come = any((f"note {label}", NOTE) in lines for label in re.findall("<note=(.*?)>", lines[0][1]))
    if not has_come and "footnote" not in page.said().lower():
        yield f"the {target} reads {lines}, and the page says {page.said()!r}"


tell(story)
