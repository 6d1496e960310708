"""Ann and Ben are connected over 20 Mbit/s. The round trip then grows from 20 to 900 ms, as when a router falls back to a satellite or somebody
else's upload fills its queue. Ann's import of 1 MB now takes 23 s.
With CONTROL=1 the round trip is 900 ms from the start.

Promise: 8.
Right result: they converge in ten seconds, as they do on that same line with a new connection.
Cause: net congestion.rs takes all delay above the path's least round trip for its own queue, so the `Ceiling` falls toward 16 KiB.
Needs: root, unshare, nsenter, ip
"""
from wires import *
from office import *
from hubs import noise


def story():
    ann, ben = Laptop("Ann"), Laptop("Ben")
    share(ann, ben)
    ben.machine.shape(20, 20, 20 if FAULT else 900)
    ann.up()
    ben.up()
    ben.ask("sync", "d", "--with", ann.address)
    assert delay(ann, ben, "Before. ", 10)
    ben.machine.shape(20, 20, 900)
    for nth in range(6):
        assert delay(ann, ben, f"Edit {nth}. ", 10)
    ann.put("report", noise(1))
    took = agree(ann, ben, within_s=12)
    print("seconds to converge:", took)
    if not took:
        yield "two connected laptops on 20 Mbit/s have not converged on 1 MB after 12 s"


tell(story)
