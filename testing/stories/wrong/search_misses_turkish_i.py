"""Search does not find "Yılmaz" for YILMAZ or Yilmaz, nor "IŞIK" for ışık, in documents, titles, comments or exhibits.

Promise: 55 (ignoring case and accents). The capital of ı is I.
Right result: each is found, in all four.
Cause: tideline editor/search.rs:151-166 and web/src/words.ts:75-91 lower I to i, and leave the dotless ı as it is.
Needs: chromium
Fails with: is not found in
Known issue: Search
"""
from office import *
from texts import *
from clients import *
from browser import Page

TEXT = "Yılmaz paid IŞIK"


def story():
    (ann,) = team(f"{TEXT} in the text.")
    apart(ann)
    make(ann, f"{TEXT} in a title", [""])
    comment(ann, "paid", f"{TEXT} in a comment.")
    (PLACE / "letter.txt").write_text(f"{TEXT} in an exhibit.")
    ann.ask("attach", "d", PLACE / "letter.txt")
    page = Page()
    page.visit(ann, "search")
    for words in ["YILMAZ", "Yilmaz", "ışık"] if FAULT else ["yılmaz", "IŞIK"]:
        page.fill("input[type=search]", words)
        page.settle()
        if missed := [it for it in ("the text", "a title", "a comment", "an exhibit") if f"in {it}" not in page.main()]:
            yield f"{words!r} is not found in {', '.join(missed)}"


tell(story)
