"""A new footnote's text is struck through if the document's last words are, however far they are from its reference. So too with bold.

Promises: 47 (typed characters never become formatting), 48 (footnotes).
Right result: the footnote is plain.
Cause: web/src/editor/footnotes.ts:31-39 clears no emphasis from the note's new line, so editor/state.ts:83-87 and :105-106 give it, and all
that is typed there, those of the character before.
Needs: chromium
Fails with: her footnote is saved as
Known issue: Struck words
"""
from office import *
from texts import *
from clients import *
from browser import Page

CONTROL_AND_ALT = 3


def story():
    (ann,) = team("Notes.")
    apart(ann)
    last = "The deposit is forfeit."
    lease = make(ann, "lease", ["The rent is due.", last], [("strike", last if FAULT else "deposit", "1")])
    page = Page()
    page.visit(ann, "write", "lease")
    page.select(len("The rent is due."))
    for kind in "rawKeyDown", "keyUp":
        page.call("Input.dispatchKeyEvent", type=kind, key="f", windowsVirtualKeyCode=ord("F"), modifiers=CONTROL_AND_ALT)
    page.wait(lambda: "†" in ann.cat("lease"))
    page.call("Input.insertText", text="Except in August.")
    page.wait(lambda: "August." in ann.cat("lease"))
    style, note = reading(ann, lease)[-1]
    assert style.startswith("note ")
    if note != "Except in August.":
        yield f"her footnote is saved as {note!r}"


tell(story)
