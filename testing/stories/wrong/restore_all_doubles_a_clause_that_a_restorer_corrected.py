"""Ben and Cy each restore Dee's clause while apart, Cy corrects its sum, and both are excluded too. Restoring all puts it in twice, with two sums, unmarked.

Promises: 19, 34.
Right result: the clause stands once, or is marked.
Cause: tideline-core dossier/passage.rs `plan_restoration` knows a copy only if it is spelt exactly as its original.
"""
from office import *
from texts import *


def story():
    ann, ben, cy, dee = team("Rent is due. Notice is written.", "Ben", "Cy", "Dee")
    change(dee, "", " The tenant shall pay 500 pounds.", after="due.")
    ann.ask("revoke", "d", dee.key)
    for who in ben, cy:
        hear(who, ann, dee)
        who.ask("restore", "d", "--all")
    if FAULT:
        change(cy, "500", "750")
    for who in ben, cy:
        ann.ask("revoke", "d", who.key)
    hear(ann, ben, cy)
    ann.ask("restore", "d", "--all")
    assert "The tenant" in ann.cat()
    if ann.cat().count("The tenant") > 1 and not marks(ann):
        yield f"the clause stands twice: {ann.cat()!r}"


tell(story)
