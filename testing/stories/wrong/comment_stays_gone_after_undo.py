"""Ann deletes a figure that has Ben's comment and presses Undo. The figure is back, and his comment says for good "(The text is gone.)"

Restoring a version that has the figure does the same. The comment on a whole sentence does come back.

Promises: 46 (undo takes back your edit), 52 (comments follow their text), 63.
Right result: the comment quotes "14,500" again.
Cause: both type a copy (web/src/editor/history.ts:123, tideline editor/versions.rs:119), and tideline-core
dossier/merge/collision/trail.rs:114-139 follows a copy only by a note of a move, which is signed only for most of a sentence.
Needs: chromium
Fails with: the text reads as it did, and the comment on '14,500' quotes
Known issue: Undo
"""
from office import *
from texts import *
from clients import *
from browser import Page

TEXT = "The defendant denies owing 14,500 pounds to the claimant.\nWe ask for costs."


def story():
    ann, ben = team(TEXT, "Ben")
    apart(ann, ben)
    comment(ben, "14,500", "Check this figure against the invoice.")
    hear(ann, ben)
    page = Page()
    page.visit(ann, "write", "story")
    words = "14,500" if FAULT else "denies"
    page.select(TEXT.index(words), len(words))
    page.keys("Backspace")
    page.wait(lambda: words not in ann.cat())
    page.keys("Control+z")
    page.wait(lambda: ann.cat() == TEXT)
    hear(ben, ann)
    (thread,) = ask(ben, "comments")
    if thread["quote"] != "14,500":
        yield f"the text reads as it did, and the comment on '14,500' quotes {thread['quote']!r}"


tell(story)
