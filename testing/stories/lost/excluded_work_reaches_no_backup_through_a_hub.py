"""Excluded work reaches no colleague or backup through a hub.

Dee is removed, and hands Ann a report of 600 kB, which is far within her allowance. Ann meets the archive only at a hub, and never leaves the report there.
The archive's bundle says that it holds the whole history with the excluded text, and passes `verify`. Once Ann's disk dies, only Dee has the report.
With CONTROL=1 the report has 300 kB.

Promises: 19 (excluded work is kept), 23, 27.
Right result: the report reaches the archive, or its backup does not pass for whole.
Cause: mailbox posting.rs, `add_packs_beyond` left out another's excluded work beyond `OPTIONAL_SIZE`, and nothing counted that as lacking.
"""
from office import *
from disks import meet
from hubs import Hub, office, visit
from upkeep import nightly


def story():
    ann, archive, dee = office([Hub()], "Archive", "Dee")
    dee.put("report", prose(0.6 if FAULT else 0.3))
    ann.ask("revoke", "d", dee.key)
    meet(dee, ann)
    assert ann.ask("excluded", "d")["passages"]
    visit(*3 * [ann, archive])
    if nightly(archive)[1] and not archive.ask("excluded", "d")["passages"]:
        yield "the archive's backup passes for whole, and has none of the excluded report"


tell(story)
