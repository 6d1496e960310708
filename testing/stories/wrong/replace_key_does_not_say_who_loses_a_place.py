"""Replace a lost key throws a colleague out, and says so only inside the closed Details.

Admin Gus types, and then invites Cat. Ann replaces his key as of those words. The dialog says that this "gives their role and name to the new key, and
locks the old key out", and that "Nobody else needs to do anything."

Promise: 38 (acts are previewed).
Right result: whoever loses a place is named where Ann can see it.
Cause: web/src/trustees/forecast.ts:26 and :76-79 use two fixed clauses for a replacement, and leave out the changes that `doings` names for other acts.
Fails with: Cat has lost her place, and the dialog did not name her
"""
import re

from office import *
from texts import *
from clients import *
from drafting import *
from acts import role


def story():
    ann, gus = team("start", admins=("Gus",))
    cat, new = Peer("Cat"), Peer("New")
    steps = [lambda: gus.type("Doubtful words. "), lambda: gus.grant(cat)]
    for step in steps if FAULT else reversed(steps):
        step()
    hear(ann, gus)
    apart(ann)
    page = Desk()
    moments = page.begin_replacing(ann, gus, new)
    said = page.pick_moment(next(nth for nth, it in enumerate(moments) if "Doubtful" in it))
    print(repr(said))
    page.click("^Replace the key")
    page.wait(lambda: role(ann, new))
    if not role(ann, cat) and not re.search(r"\bCat\b", said):
        yield "Cat has lost her place, and the dialog did not name her"


tell(story)
