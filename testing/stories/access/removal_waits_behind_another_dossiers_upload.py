"""A removal is not left at the hub while its author is leaving an import there for another dossier.

With CONTROL=1 there is no import.

Promise: 114 (removals overtake large imports).
Right result: the removal is at the hub within ten seconds.
Cause: all of a laptop's dossiers took turns on one connection to the hub. On a second, the removal lost its packets at a queue that the upload kept full.
Needs: root, unshare, nsenter, ip, nft
"""
from collections.abc import Iterator
from wires import *
from office import *
from hubs import noise


def story() -> Iterator[str]:
    hub = HubMachine().up()
    ann, ben, mal = map(Laptop, ["Ann", "Ben", "Mal"])
    share(ann, ben, mal, hubs=[hub])
    ann.ask("new", "other", "--hub", hub.address)
    ann.grant(ben, dossier="other")
    if FAULT:
        ann.put("report", noise(2), dossier="other")
    ann.machine.shape(8, 0.3, 40)
    ann.up()
    time.sleep(3)
    ann.ask("revoke", "d", "Mal")
    time.sleep(10)
    ann.stop()
    ben.ask("sync", "d")
    if mal.key not in ben.ask("members", "d")["removed"]:
        yield "ten seconds after the removal, it was not at the hub"


tell(story)
