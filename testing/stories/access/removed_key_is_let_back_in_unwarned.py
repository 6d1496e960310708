"""The editor's Invite… let a removed key back in under another name, and did not say that it was removed, or whose it was.

Ann has removed Ben. She is then sent his key as that of a newcomer, Dora. With CONTROL=1 the key is really a newcomer's.

Right result: before the key has a role again, the dialog says that it was removed.
Needs: chromium
"""
import re

from office import *
from texts import team
from acts import role
from clients import apart
from browser import Page


def story():
    ann, ben = team("The claim is denied.", "Ben")
    ann.ask("revoke", "d", ben.key)
    guest = ben if FAULT else Peer("Dora")
    apart(ann)
    page = Page()
    page.visit(ann, "people")
    dialog = lambda: page.js("document.querySelector('dialog[open]')?.innerText") or ""
    page.click("^Invite…")
    page.fill("input:not([pattern], [type=radio])", "Dora")
    page.settle(1)
    blank = dialog()
    page.fill("input[pattern]", guest.key)
    page.settle()
    is_warned = lambda: len(re.findall("remov|revok", dialog(), re.I)) > len(re.findall("remov|revok", blank, re.I))
    said = dialog()
    assert said != blank, said
    if is_warned():
        assert FAULT, said
        return
    page.click("^Invite$")
    page.wait(lambda: role(ann, guest) or is_warned())
    if role(ann, ben):
        yield f"Ben's key is an {role(ann, ben)} again, and the dialog had said only {' '.join(said.split())!r}"


tell(story)
