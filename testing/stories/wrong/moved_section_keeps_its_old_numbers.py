"""In a statement numbered 1 to 7 under three headings, the second section is cut and pasted first. The numbers become 3 4 5 1 2 3 4.

Promises: 48, 50 (pasted clauses count on in a list that they join).
Right result: 1 to 7, or a fresh start at the section that used to be first.
Cause: web/src/export/html.tsx:91 and :98 put the shown number on the clipboard in place of "continue the numbering", and
web/src/import/builder.ts:247 makes that a fixed start. web/src/editor/insertion.ts:202 frees it only if the paste begins with an item, not a heading.
Fails with: the paragraphs are numbered
Known issue: Editing keys
"""
from office import *
from drafting import *


def story():
    page, text = statement()
    start, end = text.index("The sale"), text.index("Afterwards")
    page.select(start, end - start)
    page.keys("Control+x")
    page.select(text.index("Background") if FAULT else start)
    page.keys("Control+v")
    page.settle()
    print(page.numbered(), repr(page.said()))
    assert sorted(line for _, line in page.lines()) == sorted(text.splitlines())
    if numbers(page) not in ("1 2 3 4 5 6 7", "1 2 3 1 2 3 4"):
        yield f"the paragraphs are numbered {numbers(page)}"


tell(story)
