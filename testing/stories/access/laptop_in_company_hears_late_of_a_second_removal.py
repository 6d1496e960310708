"""Ben's only company is Dee and her friend, who keep away from the hub. Ann leaves two removals there, one after the other, and the second is Dee's.
Ben took the first for the reason of the second's alarm, left the visit to his company for up to a second for each member, and served Dee meanwhile.

Promises: 22, 118.
Right result: Ben hears of each removal within seconds, and Dee gets nothing that he writes afterwards.
Cause: the wait grew with the members, most of whom are away, and a company need not be honest. It is now a second at most.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *
from crowds import each
from disks import admit
from hubs import visit


def story():
    hub = HubMachine().up()
    ann, ben, dee, pal = map(Laptop, ["Ann", "Ben", "Dee", "Pal"])
    eve, *absent = each(lambda nth: Peer(f"absent{nth}"), range(150), threads=4)
    ann.ask("new", "d", "--hub", hub.address)
    ann.type("start")
    ann.up("--manual")
    for member in eve, *absent:
        ann.grant(member)
    ann.stop()
    admit(ann, ben, dee, pal)
    visit(ann, ben, ann)
    hub.machine.drop(f"ip saddr {dee.machine.ip}", f"ip saddr {pal.machine.ip}", f"ip saddr {ann.machine.ip} ip protocol tcp")
    ann.machine.drop(*(f"ip saddr {it.machine.ip}" for it in (ben, dee, pal)))
    ben.up()
    for partner in (dee, pal) if FAULT else (dee,):
        partner.up()
        ben.ask("sync", "d", "--with", partner.address)
    assert until(lambda: len(ben.partners()) == 1 + FAULT and all(it["is_collected"] for it in ben.ask("status", "d")["hubs"]), 30)
    # The visits of his start are over by now.
    time.sleep(6)
    for subject in eve, dee:
        ann.ask("revoke", "d", subject.key)
        visit(ann)
        took = until(lambda: subject.key in ben.ask("members", "d")["removed"], 15)
        print(f"Ben heard of {subject.name}'s removal after {took} s")
        if not took:
            yield f"Ben has not heard of {subject.name}'s removal, which waits at the hub"
    ben.type("Secret. ")
    assert until(lambda: "Secret" in pal.cat() or not FAULT), "Pal did not get Ben's text"
    if "Secret" in dee.cat():
        yield "Dee reads what Ben wrote well after her removal was left at his hub"


tell(story)
