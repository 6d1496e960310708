"""Ben and Cy, apart, each correct the sum in Dee's clause, and all three are excluded. Restoring all gives "600700 pounds", unmarked.

Promises: 34, 19.
Right result: one of their sums, or a mark.
Cause: tideline-core dossier/passage.rs `plan_restoration` withdraws the old sum and copies both rivals as one person's edits, which cannot collide.
"""
from office import *
from texts import *


def story():
    ann, ben, cy, dee = team("Rent is due. Notice is written.", "Ben", "Cy", "Dee")
    change(dee, "", " The tenant shall pay 500 pounds.", after="due.")
    for who, figure in [(ben, "600"), (cy, "700")][: 1 + FAULT]:
        hear(who, dee)
        change(who, "500", figure)
    for who in ben, cy, dee:
        ann.ask("revoke", "d", who.key)
    hear(ann, ben, cy)
    ann.show("restore", "d", "--all")
    if text := unmarked(ann, *(f"pay {it} pounds. Notice" for it in (500, 600, 700))):
        yield f"nobody wrote this, and it has no mark: {text!r}"


tell(story)
