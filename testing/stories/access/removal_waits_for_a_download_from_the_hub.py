"""An admin's removal is not left at the hub until her laptop has downloaded every large import that is waiting there.

Ann comes online at 8 Mbit/s, removes Mal, waits ten seconds and quits in order. Ben's import was still coming, so the removal was never posted,
though her uplink was idle. Ben's next text is left for Mal, who collects it. With CONTROL=1 there is no import.

Promise: 114 (removals overtake large imports), 23. Right result: the removal is at the hub within seconds, and Mal gets nothing.
Cause: mailbox visit.rs `end_page` reaches `Phase::Posting`, the only phase that posts notices, once every pack has been fetched and taken.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *
from hubs import noise


def story():
    hub = HubMachine().up()
    ann, ben, mal = map(Laptop, ["Ann", "Ben", "Mal"])
    share(ann, ben, mal, hubs=[hub])
    if FAULT:
        ben.put("report", noise(24))
    for peer in ben, mal:
        peer.ask("sync", "d")
    ann.machine.shape(8, 8, 40)
    ann.up()
    ann.ask("revoke", "d", "Mal")
    time.sleep(10)
    ann.stop()
    print("Ann has", len(ann.cat("report")), "characters of the report")
    ben.type("Secret. ")
    ben.ask("sync", "d")
    mal.ask("sync", "d")
    if "Secret" in mal.cat():
        yield "ten seconds and an orderly stop after the removal, it was not at the hub, and Mal collected Ben's next text"


tell(story)
