"""An exhibit whose attaching is excluded stays on everyone's list if a colleague has renamed it, and is then said to be from that colleague.

Ann removes Ben. Unaware of that, he attaches "invoice.pdf", and Cat renames it "Exhibit 7.pdf". Once all have met, the list has
"Exhibit 7.pdf, from Cat", and `excluded` offers no exhibit. Had Cat deleted it, it would be among the deleted ones as hers.

Promises: 5 and 3 (what a concurrent revocation excludes does not show), 72 (an excluded exhibit waits to be restored).
Right result: it is off the list, and `excluded` offers it.
Cause: tideline exhibits/changes.rs:69 signs a renaming as the same whole setting as an attaching, and tideline-core dossier/exhibits.rs:38-48
lists whatever any counted setting names, as attached by the earliest. So :72 keeps it from the excluded ones.
Fails with: the removed editor's file is listed as
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben, cat = team("The claim is denied.", "Ben", "Cat")
    ann.ask("revoke", "d", ben.key)
    (PLACE / "invoice.pdf").write_text("forged")
    ben.ask("attach", "d", PLACE / "invoice.pdf")
    hear(cat, ben)
    if FAULT:
        cat.ask("exhibits", "d", "--rename", "invoice.pdf", "Exhibit 7.pdf")
    meet(ann, cat)
    ann.show("exhibits", "d")
    ann.show("excluded", "d")
    for exhibit in ann.ask("exhibits", "d")["exhibits"]:
        yield f"the removed editor's file is listed as {exhibit['name']!r}, from {exhibit['attached_by']['name']}"
    if not ann.ask("excluded", "d").get("exhibits"):
        yield "`excluded` offers no exhibit"


tell(story)
