"""Ann is leaving an import at the hub, which takes 14 s on her line. She admits someone every ten seconds, and after 55 s none of it is there.

Promise: 23.
Right: Ben can collect it. In the control she admits nobody.
Cause: tideline-node mail/visiting.rs, `ask_unless_overtaken`, drops a long request for any change of permissions, and it begins again from its first byte.
"""
from wires import *
from office import *
from hubs import noise


def story():
    hub = HubMachine().up()
    ann, ben = map(Laptop, ["Ann", "Ben"])
    share(ann, ben, hubs=[hub])
    ann.put("report", noise(1))
    ann.machine.shape(8, 0.5, 40)
    ann.up()
    for number in range(5):
        time.sleep(10)
        if FAULT:
            ann.grant(Peer(f"Guest{number}"))
    time.sleep(5)
    ann.stop()
    ben.ask("sync", "d")
    if not ben.cat("report"):
        yield "none of the import has reached Ben"


tell(story)
