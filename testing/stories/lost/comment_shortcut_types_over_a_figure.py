"""With one comment begun, Ctrl+Alt+M on other words left the focus in the text. The comment was typed over the selected figure, and saved.

Ann double-clicks 400 and presses Ctrl+Alt+M. She changes her mind, double-clicks 900, presses Ctrl+Alt+M, and types.
With CONTROL=1 she begins with 900.

Right result: her words are in a comment's box, and the document is unchanged.
Needs: chromium
"""
from office import *
from texts import team
from clients import apart
from bargaining import *

TEXT, REMARK = "The rent is 400 pounds. The deposit is 900 pounds.", "Is this right?"
BOXES = "[...document.querySelectorAll('textarea, input, [contenteditable=true]:not(.cm-content)')].map(it => it.value ?? it.innerText)"


def story():
    (ann,) = team(TEXT)
    apart(ann)
    page = Editor(Desk())
    page.write_in(ann, "story")
    for figure in ["400"] * FAULT + ["900"]:
        page.double_click(figure)
        assert page.js("getSelection().toString()") == figure
        page.keys("Control+Alt+m")
        page.settle(1)
    page.type_keys(REMARK)
    page.settle()
    if ann.cat().strip() != TEXT:
        yield f"the document is saved as {ann.cat()!r}"
    elif REMARK not in page.js(BOXES):
        yield f"the comment is in no box, and the page reads {page.main()!r}"


tell(story)
