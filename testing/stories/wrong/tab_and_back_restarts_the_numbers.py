"""In a statement numbered 1 to 7 under three headings, Tab and then Shift+Tab on paragraph 3 leave 1 2 1 2 3 4 5, with no notice.

Promise: 48.
Right result: 1 to 7, as before.
Cause: web/src/editor/commands.ts:140 builds the item's new style without its `start`, which is what continues the numbering past a heading.
So do :130 and :184.
Fails with: the paragraphs are numbered
Known issue: Editing keys
"""
from office import *
from drafting import *


def story():
    page, text = statement()
    page.select(text.index("The price" if FAULT else "There were"))
    page.keys("Tab")
    assert "(" in numbers(page), page.numbered()
    page.keys("Shift+Tab")
    page.settle()
    print(page.numbered(), repr(page.said()))
    if numbers(page) != "1 2 3 4 5 6 7":
        yield f"the paragraphs are numbered {numbers(page)}"


tell(story)
