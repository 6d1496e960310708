"""A long report waits at only one of two hubs. `sync` settles with the other at once, and must not leave the first while its reply is moving.

The line has 0.5 Mbit/s, and the report 1 MB. With CONTROL=1 the line has 8 Mbit/s.

Right result: one `sync` brings the report.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *
from hubs import noise


def story():
    hubs = [HubMachine(name).up() for name in ("near", "far")]
    ann, ben = Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=hubs)
    hubs[1].machine.drop(f"ip saddr {ann.machine.ip}")
    report = noise(1)
    ann.put("report", report)
    ann.ask("sync", "d")

    ben.machine.shape(0.5 if FAULT else 8, 0.5, 100)
    ben.show("sync", "d")
    if ben.cat("report") != report:
        yield f"Ben has {len(ben.cat('report'))} letters of the report"


tell(story)
