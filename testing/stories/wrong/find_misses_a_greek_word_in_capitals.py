"""Ctrl+F says "Not found" of a Greek word in capitals that ends in Σ, typed exactly as the document has it.

Promise: 48 (find and replace).
Right result: it is found.
Cause: web/src/editor/plain-query.ts:28-36 lowers the query as a whole, which gives a final ς, while the text is lowered letter by letter, which gives σ.
Needs: chromium
Fails with: is in the document, and Find says
Known issue: Search
"""
from office import *
from texts import *
from clients import *
from browser import Page


def story():
    (ann,) = team("Ο ΜΙΣΘΩΤΗΣ πληρώνει το ΕΝΟΙΚΙΟ.")
    apart(ann)
    word = "ΜΙΣΘΩΤΗΣ" if FAULT else "ΕΝΟΙΚΙΟ"
    page = Page()
    page.visit(ann, "write", "story")
    page.select(0)
    page.keys("Control+f")
    page.fill(".cm-search [name=search]", word)
    page.settle()
    tally = page.js("document.querySelector('.tally').textContent")
    if "1 result" not in tally:
        yield f"{word} is in the document, and Find says {tally!r}"


tell(story)
