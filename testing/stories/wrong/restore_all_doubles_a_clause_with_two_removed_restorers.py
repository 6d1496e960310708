"""Ben and Cy each restore Dee's clause while apart, and both are excluded too. Restoring all puts it in twice, unmarked.

Promises: 19, 34.
Right result: the clause stands once.
Cause: tideline-core dossier/passage.rs `plan_restoration` does not ask whether two passages are copies of one original.
"""
from office import *
from texts import *

CLAUSE = " The tenant shall pay 500 pounds."


def story():
    ann, ben, cy, dee = team("Rent is due. Notice is written.", "Ben", "Cy", "Dee")
    change(dee, "", CLAUSE, after="due.")
    ann.ask("revoke", "d", dee.key)
    restorers = [ben, cy] if FAULT else [ben]
    for who in restorers:
        hear(who, ann, dee)
        who.ask("restore", "d", "--all")
    for who in restorers:
        ann.ask("revoke", "d", who.key)
    hear(ann, *restorers)
    ann.ask("restore", "d", "--all")
    assert CLAUSE in ann.cat()
    if ann.cat() != dee.cat():
        yield f"the clause stands twice: {ann.cat()!r}"


tell(story)
