"""Ann and Ben share a fast local network, and their hub is behind a line of 100 kbit/s. While Ben was away Ann saved 60 passages, and let a newcomer
in. Nobody was removed. When Ben starts, he takes nothing from Ann, beside him, until all of those parcels have come over the thin line.
b38d5bc3 converges in a second. With CONTROL=1 there is no newcomer.

Promises: 8, 21.
Right result: they converge in ten seconds. Receiving needs no clearance, and ruling out a removal needs no bodies.
Cause: hub mailbox/alarms.rs `note_new_key` raises the alarm for any newcomer; node mail/gate.rs `is_replying` then holds the whole session for up to
ten minutes, behind a page of up to 2 MiB in which every small body comes with its label.
Needs: root, unshare, nsenter, ip
"""
from wires import *
from office import *
from hubs import noise

PASSAGES = 60


def story():
    hub, ann, ben = HubMachine().up(), Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=[hub])
    ann.up()
    ben.up()
    ben.ask("sync", "d", "--with", ann.address)
    time.sleep(2)
    ann.stop()
    ben.stop()
    text = noise(2)
    for nth in range(PASSAGES):
        ann.type(text[nth * 9000:][:9000], f"doc{nth}")
        ann.ask("sync", "d")
    if FAULT:
        ann.grant(Peer("New"))
    ann.ask("sync", "d")
    ann.up()
    time.sleep(2)
    hub.machine.shape(0.1, 0.1, 100, 1000)
    ben.up()
    took = agree(ann, ben, within_s=20)
    print("seconds to converge:", took)
    if not took:
        yield "two laptops on one fast network have not converged after 20 s"


tell(story)
