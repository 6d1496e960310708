"""Cat joins, reads a document without marking it, and leaves. Ben makes 400 into 900. What changed says only "It is new to you".

Right result: it does not say that of a document which she has opened.
"""
from office import *
from browser import Page
from clients import apart, mark_read
from texts import change, hear, team


def story():
    _, ben, cat = team("The fee is 400 pounds.", "Ben", "Cat")
    apart(cat)
    page = Page()
    page.visit(cat, "write", "story")
    assert "400 pounds" in page.main()
    if not FAULT:
        mark_read(cat)
    page.visit(cat, "sync")
    change(ben, "400", "900")
    hear(cat, ben)
    page.visit(cat, "changes")
    page.wait(lambda: "worked on it" in page.main())
    if "new to you" in page.main():
        yield "she has read it, and What changed says that it is new to her"


tell(story)
