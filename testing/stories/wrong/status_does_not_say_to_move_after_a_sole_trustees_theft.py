"""The only trustee's laptop is stolen, and another admin removes him. No vote can ever make that final, but neither `status` nor People said to
move the dossier. People said "You need do nothing".

With CONTROL=1 Lee has first handed his trusteeship to Zoe. The danger is the same.

Right result: both tell Zoe to move the dossier, and neither that she need do nothing.
Needs: chromium
"""
import re

from office import *
from acts import board, carry, role
from clients import apart
from browser import Page

MOVING = r"\bmov(e|ing)\b|new dossier"
# People always has a button that moves the dossier, which advises nothing.
PROSE = "(main => (main.querySelectorAll('button').forEach(it => it.remove()), main.textContent))(document.querySelector('main').cloneNode(true))"


def story():
    lee, zoe = board("Lee Zoe", trustees="Lee")
    if not FAULT:
        lee.ask("propose", "d", "--trustee", zoe.key)
        carry(lee, zoe)
    zoe.ask("revoke", "d", lee.key)
    assert role(zoe, lee) is None
    status = zoe.show("status", "d").stdout
    apart(zoe)
    page = Page()
    page.visit(zoe, "people")
    print(page.main().split("Details")[0])
    for where, said in ("`status`", status), ("People", page.js(PROSE)):
        assert "Lee" in said, said
        if "need do nothing" in said:
            yield f"{where} says 'You need do nothing'"
        elif not re.search(MOVING, said, re.I):
            yield f"{where} says nothing of moving the dossier"


tell(story)
