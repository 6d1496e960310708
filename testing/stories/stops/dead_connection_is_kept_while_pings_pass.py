"""When the direct path between two laptops begins to drop large packets, as a tunnel does, they keep it for good, and edits stop.

Both stay connected to a relay that passes everything. With CONTROL=1 the direct path drops all packets, which is worse, and they
turn to the relay within seconds. The hub keeps no parcels here, as a plain relay does not; a mailbox is polled only once a minute.

Promise: 8 (two honest peers that stay connected converge within ten seconds).
Right result: the connection is given up once its data has made no progress for some seconds, and the edit arrives by the relay.
Cause: net limits.rs:251-252 end a connection or a path only on silence, and pings and the empty probes of stall.rs:39 are answered.
Nothing watches whether sent data is acknowledged, and hubs/punching.rs:60 prefers any direct path.
Needs: root, unshare, nsenter, ip, nft
Fails with: s, while both are at the relay and list
Known issue: Networks
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up("--mailbox-gigabytes", 0)
    ann, ben = Laptop("Ann"), Laptop("Ben")
    ann.ask("new", "d", "--hub", hub.address)
    ann.type("start")
    ann.up()
    ben.up()
    ann.invite(ben)
    time.sleep(3)
    assert delay(ann, ben, "One. ", 10)

    for one, other in [(ann, ben), (ben, ann)]:
        one.machine.drop(f"ip saddr {other.machine.ip} " + ("meta length > 1100" if FAULT else ""))
    took = delay(ann, ben, prose(0.005), 45)
    ben.show("status", "d")
    print("The paste took", took)
    if took is None or took > 20:
        yield f"a paste of 5,000 letters took {took or 'over 45'} s, while both are at the relay and list {len(ben.partners())} peer as connected"


tell(story)
