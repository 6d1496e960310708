"""Excluded work that is set aside reaches no colleague or backup through a hub.

Dee is removed, and hands Ann a report of 4 MB, which is within her allowance. Ann meets the archive only at a hub, and never leaves the report there.
The archive's bundle says that it holds the whole history with the excluded text, and passes `verify`. Once Ann's disk dies, only Dee has the report.
With CONTROL=1 the report has 2 MB.

Promises: 19 (excluded work is kept), 23, 27.
Right result: the report reaches the archive, or its backup does not pass for whole.
Cause: only work that was loaded was posted, and no report named what was set aside.
"""
from office import *
from disks import meet
from hubs import Hub, office, visit
from upkeep import nightly


def story():
    ann, archive, dee = office([Hub()], "Archive", "Dee")
    dee.put("report", prose(4 if FAULT else 2))
    ann.ask("revoke", "d", dee.key)
    meet(dee, ann)
    assert ann.ask("excluded", "d")["passages"]
    visit(*3 * [ann, archive])
    if nightly(archive)[1] and not archive.ask("excluded", "d")["passages"]:
        yield "the archive's backup passes for whole, and has none of the excluded report"


tell(story)
