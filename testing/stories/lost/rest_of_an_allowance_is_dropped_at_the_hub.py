"""Once a removed editor's work is set aside, a further megabyte that she leaves at the hub is never collected, though it is within her allowance.

Ann has set aside Dee's report of 4 MB. Dee leaves an annex of 1 MB at the hub, and is told that it is left. Ann visits three times, is told
that she has collected what was waiting, and holds none of it. Cy, who had set nothing aside, takes both, so they fit the allowance.
The control's annex is 0.1 MB, and arrives. b38d5bc3 does no better; the fix of 73559ceb is incomplete.

Promises: 22, 19 and 1.
Right result: Ann can restore the annex.
Cause (by reading): tideline-mailbox collecting.rs `take_pack`. The first parcel is put off while the set-aside work is loaded. The next then lacks
its ancestor, but `expect_more_of_set_aside` is false once that work is loaded, so its poster is doubted, and `shuns` skips both on the way back.
"""
from office import *
from hubs import Hub, office, sync_says_left, visit


def story():
    ann, dee, cy = office([Hub()], "Dee", "Cy")
    dee.put("report", prose(4))
    visit(dee)
    ann.ask("revoke", "d", dee.key)
    visit(ann, ann)
    assert ann.ask("status", "d")["set_aside"]
    annex = prose(1 if FAULT else 0.1)
    dee.put("annex", annex)
    assert sync_says_left(dee)
    visit(cy, ann, ann)
    ann.show("sync", "d")
    cy.ask("restore", "d", "--all")
    assert cy.cat("annex") == annex
    ann.show("restore", "d", "--all")
    if ann.cat("annex") != annex:
        yield f"Ann has {len(ann.cat('annex'))} of the {len(annex)} letters of the annex that Dee left at the hub"


tell(story)
