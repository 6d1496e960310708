"""Ben replaces the stolen key of Ann, a fellow trustee, and the thief contests. Ben's `status` speaks of "your contest", and says that it needs the
thief's vote. He has contested nothing, and Cy's vote alone gives him his seat back. With CONTROL=1 the thief does not contest.

Promise: 82 (`status` says whose step is next).
Right result: Ben reads that his proposal needs one vote, from Cy.
Cause: the alert for a removed trustee counts the votes that would confirm his removal, and words them as those for a contest of his.
"""
import re
from office import *
from acts import board, carry, role, steps


def story():
    thief, ben, cy = board("Ann Ben Cy", trustees="Ann Ben Cy")
    ben.ask("replace-key", "d", thief.key, Peer("NewAnn").key)
    carry(ben, thief, cy)
    if FAULT:
        thief.ask("contest", "d")
        carry(thief, ben, cy)
    told = re.search(r"Your contest.*|.*needs 2 votes.*", ben.show("status", "d").stdout)
    cy.ask(*next(step for step in steps(cy) if step[0] == "vote"))
    assert role(cy, ben) == "admin" and role(cy, thief) is None
    if told:
        yield f"Cy's vote was enough, and Ben was told {told[0].strip()!r}"


tell(story)
