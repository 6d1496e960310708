"""A removed editor's "Export my work" has his text and his excluded comments, but none of his comments and replies that count.

Promise: 66 (the guide: "Export my work gives you all that you wrote").
Right result: the file has his comment.
Cause: web/src/screens/Notices.tsx:168-188 takes comments only from the excluded work, and tideline editor/own_work.rs reads only text.
Needs: chromium
Fails with: his comment is not in the file, which reads
Known issue: Restoring excluded work
"""
from office import *
from texts import *
from clients import *
from browser import Page

OPINION = "My opinion is that this clause is void."


def story():
    ann, ben = team("The fee is 400 pounds.", "Ben")
    apart(ann, ben)
    ben.type("Ben wrote this. ")
    hear(ann, ben)
    comment(ben, "400", OPINION)
    if FAULT:
        hear(ann, ben)
    ann.ask("revoke", "d", ben.key)
    hear(ben, ann)
    page = Page()
    page.visit(ben, "search")
    page.click("^Export my work")
    page.wait(page.downloaded)
    work = page.downloaded().read_text()
    assert "Ben wrote this." in work
    if OPINION not in work:
        yield f"his comment is not in the file, which reads {work!r}"


tell(story)
