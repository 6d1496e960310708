"""Dee leaves a report of 14 MB at the hub, and Ann removes her before visiting it. Ben collects the report, adds a note to it, corrects another
document, and is told that his work is left. He closes his laptop. No visit of Ann's can collect his correction. The control's report is 5 MB.

Promises: 22 ("left at a hub" means that every other member can collect it), 23.
Right result: Ann collects Ben's correction, or he is not told that it is left.
Cause: Ben's parcels leave out Dee's, which Ann declines beyond Dee's allowance, and she went back for only 4 MiB of those.
"""
from office import *
from hubs import Hub, office, sync_says_left, visit


def story():
    ann, dee, ben = office([Hub()], "Dee", "Ben")
    report = prose(14 if FAULT else 5)
    dee.put("report", report)
    assert sync_says_left(dee)
    ann.ask("revoke", "d", dee.key)

    visit(ben)
    ben.type("Checked.", "report", len(report))
    ben.type("It was 900. ")
    is_left = sync_says_left(ben)
    for _ in range(3):
        ann.show("sync", "d")
    if is_left and "900" not in ann.cat():
        yield "Ben's correction was said to be left at the hub, and Ann cannot collect it"


tell(story)
