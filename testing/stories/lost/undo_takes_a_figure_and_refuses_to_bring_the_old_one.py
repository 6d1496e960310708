"""Undo removed a new figure, and then refused to bring back the one that it replaced, so the clause had no figure.

Ann deletes 400, pauses, and types 750. Ben changes the next word. She presses Undo twice. With CONTROL=1 Ben changes nothing.

Right result: two Undos give 400 again, or the first is refused too and 750 stays.
Needs: chromium
"""
import time
from office import *
from texts import change
from browser import Page


def story():
    ann, ben = founder("Ann"), Peer("Ben")
    ann.put("lease", "The rent is 400 pounds a month.\n")
    ann.invite(ben)
    ben.up()
    page = Page()
    page.visit(ann, "write", "lease")
    page.select(12, 3)
    page.keys("Backspace")
    time.sleep(2)
    page.call("Input.insertText", text="750")
    assert until(lambda: "750 pounds" in ben.cat("lease"), 30), ben.cat("lease")
    if FAULT:
        change(ben, "pounds", "euros", document="lease")
        page.wait(lambda: "euros" in page.main())
    for _ in range(2):
        page.keys("Control+z")
        page.settle(1)
        print(repr(ann.cat("lease")), page.said())
    if "400" not in (text := ann.cat("lease")) and "750" not in text:
        yield f"after two Undos the clause has no figure: {text!r}"


tell(story)
