"""Ann brings back a deleted document that Ben wrote, and makes his 400 into 900. He is told that it "is new to you", and is shown no change.

Promise: 54 (every change, with its author).
Right result: the page shows 400 and 900.
Cause: tideline editor/unread.rs:165 takes a document for unknown if it was not listed at the bookmark, even for its own author, and
web/src/screens/Unread.tsx:91 shows no comparison for a new one.
Needs: chromium
Fails with: Ann changed Ben's 400 to 900, and What changed reads
Known issue: Compare and What changed
"""
from office import *
from texts import *
from clients import *
from browser import Page


def story():
    ann, ben = team("Notes.", "Ben")
    apart(ann, ben)
    ben.put("offer", "The fee is 400 pounds.")
    hear(ann, ben)
    offer = id_of(ann, "offer")
    if FAULT:
        ask(ann, "filing", {"delete": {"document": offer}})
    hear(ben, ann)
    mark_read(ben)
    if FAULT:
        ask(ann, "filing", {"recover": {"document": offer}})
    change(ann, "400", "900", document="offer")
    hear(ben, ann)
    page = Page()
    page.visit(ben, "changes")
    shows_it = until(lambda: "400" in page.main() and "900" in page.main(), 5)
    if not shows_it:
        yield f"Ann changed Ben's 400 to 900, and What changed reads {' '.join(page.main().split())[-90:]!r}"


tell(story)
