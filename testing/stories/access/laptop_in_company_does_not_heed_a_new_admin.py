"""Ann, who cannot reach the hub, makes Neo an admin, and Ben hears that from her. His only company is then Dee and her friend, who keep away from the
hub. Neo leaves Dee's removal there. The hub pushed Ben no alarm, since he had yet to name Neo, and he served Dee for minutes.

Promises: 22, 118.
Right result: Ben hears of the removal within seconds.
Cause: a laptop in company left its next visit for minutes, and only a visit says whom it heeds. It now goes as soon as it knows of a new admin.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *
from crowds import each
from disks import admit
from hubs import visit


def story():
    hub = HubMachine().up()
    ann, ben, dee, pal, neo = map(Laptop, ["Ann", "Ben", "Dee", "Pal", "Neo"])
    ann.ask("new", "d", "--hub", hub.address)
    ann.type("start")
    for member in each(lambda nth: Peer(f"absent{nth}"), range(60), threads=4):
        ann.grant(member)
    admit(ann, ben, dee, pal)
    visit(ann, ben, ann)
    hub.machine.drop(*(f"ip saddr {it.machine.ip}" for it in (ann, dee, pal)))
    neo.machine.drop(*(f"ip saddr {it.machine.ip}" for it in (ben, dee, pal)))
    ben.up()
    for partner in (dee, pal) if FAULT else ():
        partner.up()
        ben.ask("sync", "d", "--with", partner.address)
    assert until(lambda: len(ben.partners()) == 2 * FAULT and all(it["is_collected"] for it in ben.ask("status", "d")["hubs"]), 30)
    # The visits of his start are over by now.
    time.sleep(6)
    admit(ann, neo, role="admin")
    ann.ask("sync", "d", "--with", ben.address)
    # Neo must not reach Ben through the relay.
    hub.machine.drop(*(f"ip saddr {it.machine.ip}" for it in (ann, dee, pal)), f"ip saddr {neo.machine.ip} ip protocol tcp")
    neo.ask("revoke", "d", dee.key)
    assert neo.show("sync", "d").returncode == 0
    took = until(lambda: dee.key in ben.ask("members", "d")["removed"], 15)
    print(f"Ben heard after {took} s")
    if not took:
        yield "Ben has not heard of the removal that waits at the hub"


tell(story)
