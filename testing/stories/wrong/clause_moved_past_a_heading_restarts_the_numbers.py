"""In a statement numbered 1 to 7 under three headings, Alt+Down takes paragraph 2 past a heading. The numbers become 1 1 2 3 4 5 6, with no notice.

Promise: 48.
Right result: 1 to 7.
Cause: "continue the numbering" is a part of the style of the first item under a heading. web/src/editor/reordering.ts:37 and :85-89 hand it over only
between two items that swap, so the item that comes to stand first says nothing, and starts at 1 (web/src/format/numbering.ts:42).
Fails with: the paragraphs are numbered
Known issue: Editing keys
"""
from office import *
from drafting import *


def story():
    page, text = statement()
    page.select(text.index("joined" if FAULT else "52 years"))
    page.keys("Alt+ArrowDown")
    page.settle()
    print(page.numbered(), repr(page.said()))
    assert [line for _, line in page.lines()] != text.splitlines()
    if numbers(page) != "1 2 3 4 5 6 7":
        yield f"the paragraphs are numbered {numbers(page)}"


tell(story)
