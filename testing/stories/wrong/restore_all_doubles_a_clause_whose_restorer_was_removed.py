"""One `restore --all` puts a clause in twice, unmarked, if the colleague who had restored it was then excluded too.

Promises: 19 (excluded work can be restored, once), 34.
Right result: the clause stands once.
Cause: Ben's retiring of the original is excluded with his copy, so both are offered: tideline-core dossier/passage.rs:96-101 reads each author alone, and
:217-250 plans each passage alone. His excluded `Restored` note, which ties the two, is not read.
Fails with: The tenant shall pay 500 pounds
"""
from office import *
from texts import *

CLAUSE = " The tenant shall pay 500 pounds."


def story():
    ann, ben, dee = team("Rent is due. Notice is written.", "Ben", "Dee")
    change(dee, "", CLAUSE, after="due.")
    ann.ask("revoke", "d", dee.key)
    hear(ben, ann, dee)
    if FAULT:
        ben.ask("restore", "d", "--all")
    ann.ask("revoke", "d", ben.key)
    hear(ann, ben)
    assert CLAUSE not in ann.cat()
    ann.show("restore", "d", "--all")
    if ann.cat() != dee.cat():
        yield f"with {len(marks(ann))} marked, the story reads {ann.cat()!r}"


tell(story)
