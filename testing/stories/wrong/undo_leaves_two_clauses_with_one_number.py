"""Delete the first of clauses 17, 18 and 19, and undo: they read 17, 17, 18, unmarked and for good.

Promises: 46, 48.
Right result: 17, 18, 19.
Cause: the peer hands the list's start to the next item (tideline-core dossier/merge/lines/styles.rs:151), and takes back only a start of 1 (:162-174).
web/src/editor/history.ts:118 takes the start that was handed on for a colleague's restyling, and so keeps it.
Fails with: after the undo the clauses are numbered
Known issue: Undo
"""
from office import *
from clients import *
from drafting import *

LINES = [("", "Extract"), (CLAUSE + " 17", "Rent is 400 a month."), (CLAUSE, "The deposit is 800."), (CLAUSE, "Notice is 60 days."), ("", "End.")]


def story():
    ann, page = founder("Ann"), Desk()
    lease = make(ann, "lease", LINES)
    text, word = ann.cat("lease"), "Rent" if FAULT else "The deposit"
    page.visit(ann, "write", "lease")
    assert numbers(page) == "17 18 19"
    page.select(text.index(word))
    page.keys("Shift+ArrowDown", "Backspace")
    page.wait(lambda: word not in ann.cat("lease"))
    page.settle(1)
    print(reading(ann, lease))
    page.press("z", control=True)
    page.wait(lambda: ann.cat("lease") == text)
    page.visit(ann, "write", "lease")
    print(reading(ann, lease))
    if numbers(page) != "17 18 19":
        yield f"after the undo the clauses are numbered {numbers(page)}, with {len(cards(ann, 'lease'))} marks"


tell(story)
