"""Ann lists a hub, and Ben, who hears of it by a bundle, visits it before she does. Dee, a fourth member, has stopped coming. The other three
go on using the hub, and miss nothing. After a month Ann and Cy are told that they may lack work, and their backups fail. With CONTROL=1 Ann visits first.

Promises: 117 and 27.
Right: nobody has a gap.
Cause: a first visit took every earlier parcel for one that might not be sealed for the visitor, so neither could vouch for the other.
Needs: cc
"""
from office import *
from disks import admit, carry, offline_founder
from hubs import Hub, days_pass, visit
from upkeep import nightly


def story():
    hub, ann, ben, cy = Hub(), offline_founder("Ann"), Peer("Ben"), Peer("Cy")
    admit(ann, ben, cy, Peer("Dee"))
    ann.ask("hubs", "d", "--add", hub.address)
    carry(ann, ben, cy)
    for days in 20, 12, 2:
        for peer in 2 * ([ben, ann, cy] if FAULT else [ann, ben, cy]):
            peer.type("More. ")
            visit(peer)
        days_pass(days, hub)
    visit(ben, ann, cy, ben, ann, cy)
    for peer in ann, cy:
        peer.show("sync", "d")
        if not nightly(peer, f"{peer.name}.bundle")[1]:
            yield f"{peer.name} has missed nothing, and yet her backups fail"


tell(story)
