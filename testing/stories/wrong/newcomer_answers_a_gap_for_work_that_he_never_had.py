"""Dee leaves work at the hub. Ann, who has not collected it, lets Ben in by a bundle, and goes away for a month. Ben uses the hub throughout, but Dee's
parcel is not sealed for him, and it expires. On her return Ann is not told that she may lack work, and her backup passes for whole without it.
With CONTROL=1 Ben first visits once it has expired, and Ann is warned.

Promises: 117 (a laptop that missed parcels says so until a colleague who missed none answers), 27.
Right result: Ann has Dee's work, or `sync` says that she may lack work and her backup fails.
Cause: mailbox mailbox.rs `begin_page` opened a gap only for parcels beyond the cursor. Ben's had passed one that he was never shown, so he
had no gap (uncollected.rs `is_gapless`), and his answer ended Ann's (gap.rs `note_answer`).
"""
from office import *
from acts import carry
from hubs import Hub, days_pass, office, sync_says_left, visit
from upkeep import nightly


def story():
    hub, ben = Hub(), Peer("Ben")
    ann, dee = office([hub], "Dee")
    dee.type("It was 900. ")
    assert sync_says_left(dee)
    ann.grant(ben)
    carry(ann, ben)
    for days in 20, 12:
        if FAULT:
            visit(ben)
        days_pass(days, hub)
    visit(ben)

    ann.show("sync", "d")
    visit(ben)
    is_warned = "may lack" in ann.show("sync", "d").stdout
    if "900" not in ann.cat() and (nightly(ann)[1] or not is_warned):
        yield "Ann is not told that she lacks the work that Dee left"


tell(story)
