"""A removed man's expired parcel opens a gap.

Ann removes Mal, and she and Ben read all that is at the hub. Mal then syncs once. After a quiet month Ann is told that she may lack work, though no
member has left any. Until Ben answers, that now also fails each `revoke --everywhere`.
With CONTROL=1 Mal stays away.

Promises: 15, 117 (only members' parcels open a gap).
Right result: she lacks nothing, and is not told that she may.
Cause: tideline-hub mailbox/listing.rs and losses.rs, the marks of who lost what expire with the parcel keys, and the whole mailbox's mark is then given.
"""
from office import *
from hubs import *


def story():
    hub = Hub()
    ann, ben, mal = office([hub], "Ben", "Mal")
    assert ann.ask("revoke", "d", mal.key)["removal"] == "final"
    visit(ann, ben, ann, ben, ann)
    if FAULT:
        mal.type("late ")
        visit(mal)
    days_pass(40, hub)
    if "may lack work" in ann.show("sync", "d").stdout:
        yield "Ann is told that she may lack work, though only a removed man's parcel has expired"


tell(story)
