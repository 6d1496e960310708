"""Ben writes a long report offline, and then removes Ann, his senior. The removal reaches her ahead of the report, for which she has no room today.
She contests, which excludes the whole report, though he wrote it before the dispute. With CONTROL=1 the report has reached her.

Promises: 17, 38.
Right result: the report stays, as a short one does.
Cause: a removal does not link its author's unsent work if that is over 16 KiB (journal/bugs/removal_lost_with_its_authors_disk.md).
Fails with: Ann's contest excluded the report that Ben wrote before he removed her
Known issue: Restoring excluded work
"""
from office import *
from acts import board, role
from disks import carry, remove_by_notice


def story():
    cy, ann, ben = board("Cy Ann Ben", trustees="Cy")
    remove_by_notice(ben, ann, ann)
    if not FAULT:
        carry(ben, ann)
    assert ann.show("contest", "d", "--yes").returncode == 0
    carry(ben, cy)
    carry(ann, cy)
    assert role(cy, ann) == "admin" and role(cy, ben) is None
    if cy.cat("archive") != ben.cat("archive"):
        yield "Ann's contest excluded the report that Ben wrote before he removed her"


tell(story)
