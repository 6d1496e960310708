"""Export my work leaves out a removed editor's excluded comments, with no word, if a thousand excluded formats come before them.

One imported brief of 1,100 numbered paragraphs is enough. Those comments are in no document, so the file is where he would look for them.

Promises: 66 (the guide: "Export my work gives you all that you wrote"), 85 (every shortened list says so).
Right result: the file has his comment.
Cause: web/src/screens/Notices.tsx:169-181 pages through the passages alone and ignores `unlisted`, and tideline content/excluded.rs:337
and :351-354 count every format among the thousand others.
Needs: chromium
Fails with: his excluded comment is not in the file, which ends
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
    make(ben, "brief", [(f"number {it % 2}", f"Clause {it}.") for it in range(1100 if FAULT else 100)])
    comment(ben, "400", OPINION)
    ann.ask("revoke", "d", ben.key)
    hear(ben, ann)
    page = Page()
    page.visit(ben, "search")
    page.click("^Export my work")
    page.wait(page.downloaded)
    work = page.downloaded().read_text()
    assert "Clause 99." in work
    if OPINION not in work:
        yield f"his excluded comment is not in the file, which ends {work[-30:]!r}"


tell(story)
