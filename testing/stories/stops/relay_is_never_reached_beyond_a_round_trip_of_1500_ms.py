"""On a line with a round trip of over 1.5 s, as a satellite phone's or a busy field link's, a laptop never connects to its hub's relay.

It says that the hub "cannot be reached from this network", and meets no colleague behind a router. The handshakes would take 6.4 s, of
the eight that they are meant to have. With CONTROL=1 the round trip is 1.4 s.

Promise: 40 (laptops find each other through routers).
Right result: Ben connects, and meets Ann.
Cause: net hubs/connect.rs:70 leaves the TCP dial to iroh-relay, which gives each try 1.5 s (DIAL_ENDPOINT_TIMEOUT), whatever
HUB_CONNECT_TIMEOUT (limits.rs:152) says.
Needs: root, unshare, nsenter, ip, nft
Fails with: after a minute on a line that loses nothing, Ben has not reached the
Known issue: Networks
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben = Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=[hub])
    ann.machine.drop(f"ip saddr {ben.machine.ip}")
    ben.machine.drop(f"ip saddr {ann.machine.ip}")
    ben.machine.shape(2, 2, 1600 if FAULT else 1400)
    ann.up()
    ben.up()
    met = until(ben.partners, 60)
    ben.show("status", "d")
    print("They met after", met)
    if not met:
        yield "after a minute on a line that loses nothing, Ben has not reached the relay or met Ann"


tell(story)
