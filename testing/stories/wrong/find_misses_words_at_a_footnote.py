"""Ctrl+F misses "Tenant shall" where "Tenant" has a footnote, so the count is short.

The dossier's Search finds both places.

Promise: 48 (find and replace).
Right result: two results.
Cause: web/src/editor/plain-query.ts:12-17 does not pass over the sign of a footnote, as tideline editor/search.rs:100-102 does.
Needs: chromium
Fails with: Tenant shall' is there twice, and Find says
Known issue: Search
"""
from office import *
from texts import *
from clients import *
from browser import Page


def story():
    (ann,) = team("Notes.")
    apart(ann)
    first = "The Tenant† shall pay." if FAULT else "The Tenant shall pay.†"
    make(ann, "lease", [first, "The Tenant shall insure.", ("note a", "As defined.")], [("note", "†", "a")])
    assert len(search(ann, '"Tenant shall"')) == 2
    page = Page()
    page.visit(ann, "write", "lease")
    page.select(0)
    page.keys("Control+f")
    page.fill(".cm-search [name=search]", "Tenant shall")
    page.settle()
    tally = page.js("document.querySelector('.tally').textContent")
    if "2 results" not in tally:
        yield f"'Tenant shall' is there twice, and Find says {tally!r}"


tell(story)
