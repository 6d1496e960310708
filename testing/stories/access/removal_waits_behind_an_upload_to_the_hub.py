"""A removal is not left at the hub while a post of its author's import is under way.

Ann is leaving an import over an uplink of 400 kbit/s. She removes Mal, waits ten seconds and quits in order. The removal was never posted, so Ben's
next text is left for Mal, who collects it. With CONTROL=1 there is no import.

Promise: 114 (removals overtake large imports).
Right result: the removal is at the hub within seconds, and Mal gets nothing.
Cause: a visit has one request under way at a time, and holds the route's sealer (node mail/visiting.rs `take_turns`), so nothing overtakes a long one.
Needs: root, unshare, nsenter, ip, nft
Plays alone: the upload must begin within three seconds.
"""
from wires import *
from office import *
from hubs import noise


def story():
    hub = HubMachine().up()
    ann, ben, mal = map(Laptop, ["Ann", "Ben", "Mal"])
    share(ann, ben, mal, hubs=[hub])
    if FAULT:
        ann.put("report", noise(8))
    ann.machine.shape(8, 0.4, 40)
    ann.up()
    time.sleep(3)
    ann.ask("revoke", "d", "Mal")
    time.sleep(10)
    ann.stop()
    ben.type("Secret. ")
    ben.ask("sync", "d")
    mal.ask("sync", "d")
    if "Secret" in mal.cat():
        yield "ten seconds and an orderly stop after the removal, it was not at the hub, and Mal collected Ben's next text"


tell(story)
