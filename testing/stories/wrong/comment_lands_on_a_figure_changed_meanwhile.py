"""Ann selects "400" and writes "I approve this figure". Ben makes it 900 meanwhile. Her box still quotes 400, and her comment is signed on 900.

Had she pressed Comment a moment before his edit arrived, it would have been on the 400, and would say that the text is gone.

Promise: 52 (a comment is on the text that was selected).
Right result: it is never saved on a figure other than the one that her box quotes.
Cause: web/src/editor/editor.ts:327-328 maps the range onto a colleague's replacement, and :167 keeps the old quotation.
Needs: chromium
Fails with: and 'I approve this figure.' is saved on
Known issue: Comments
"""
from office import *
from texts import *
from clients import *
from browser import Page

TEXT = "The fee is 400 pounds."


def story():
    ann, ben = team(TEXT, "Ben")
    apart(ann, ben)
    page = Page()
    page.visit(ann, "write", "story")
    page.click("^Comments")
    page.select(TEXT.index("400"), 3)
    page.click("^Comment on the selection")
    page.fill("textarea", "I approve this figure.")
    change(ben, *(("400", "900") if FAULT else ("fee", "rent")))
    hear(ann, ben)
    page.wait(lambda: page.lines()[0][1] == ben.cat())
    page.settle()
    quoted = page.js("document.querySelector('.thread.current blockquote').innerText")
    page.click("^Comment$")
    until(lambda: ask(ann, "comments"), 5)
    threads = ask(ann, "comments")
    assert FAULT or threads
    if threads and threads[0]["quote"] not in (quoted, ""):
        yield f"her box quoted {quoted!r}, and 'I approve this figure.' is saved on {threads[0]['quote']!r}"


tell(story)
