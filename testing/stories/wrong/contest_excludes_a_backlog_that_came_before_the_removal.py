"""Ben writes a long report offline, and then removes Ann, his senior. The removal reaches her ahead of the report, for which she has no room today.
She contests, which excludes the whole report, as it would one that he had backdated. With CONTROL=1 the report has reached her.

Promises: 17, 38.
Limit: docs/LIMITS.md, "A contest excludes the junior's long unsent work".
Right result: a report that had reached her stays. One that had not can be restored whole.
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
    if FAULT:
        assert not cy.cat("archive")
        cy.ask("restore", "d", "--all")
    if cy.cat("archive") != ben.cat("archive"):
        yield "the report that Ben wrote before he removed Ann is lost"


tell(story)
