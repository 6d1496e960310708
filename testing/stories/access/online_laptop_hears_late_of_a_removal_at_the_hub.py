"""Ben's laptop is online when Ann leaves her removal of Dee at the hub, and goes. He did not look there again for up to 90 s, and served Dee meanwhile.

Promises: 22, 118.
Right result: Ben hears of the removal within seconds.
Cause: a hub told its alarms only to those who dialled it. It now pushes each new one on the relay's link.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *
from disks import admit
from hubs import visit


def story():
    hub = HubMachine().up()
    ann, ben, dee = map(Laptop, ["Ann", "Ben", "Dee"])
    ann.ask("new", "d", "--hub", hub.address)
    admit(ann, ben, dee)
    visit(ann, ben, dee, ann)
    # Ann reaches only the hub's mailboxes, so Ben cannot hear it from her.
    hub.machine.drop(f"ip saddr {ann.machine.ip} ip protocol tcp")
    ben.machine.drop(f"ip saddr {ann.machine.ip}")
    ben.up()
    assert until(lambda: all(it["is_collected"] for it in ben.ask("status", "d")["hubs"]), 30)
    # His next look is at least 30 s after the last, and those of his start are over by now.
    time.sleep(5)
    ann.ask("revoke", "d", dee.key)
    visit(ann)
    if not until(lambda: dee.key in ben.ask("members", "d")["removed"], 15):
        yield "Ben has not heard of the removal that waits at the hub"


tell(story)
