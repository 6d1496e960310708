"""On a path that drops all but small packets, a stranger at a hub's second address hides the relay at its first.

With CONTROL=1 nothing listens at the second.

Promises: 40 (laptops find each other through routers).
Right result: the laptop connects to the relay, as it did before addresses were suspected.
Cause: net hubs/link.rs `attempt`. A handshake that stalls has the next attempt use small segments, but also has it go to the other address. That one fails
without a stall, so the relay is always tried with full segments.

Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *


def story():
    stranger, hub, ann = HubMachine("stranger"), HubMachine(), Laptop("Ann")
    if FAULT:
        stranger.up()
    hub.up("--advertise", f"{hub.machine.ip}:443", "--advertise", f"{stranger.machine.ip}:443")
    ann.ask("new", "d", "--hub", hub.address)
    ann.machine.downward.loses = ann.machine.upward.loses = lambda frame: len(frame) > 650
    ann.up()
    taken = until(lambda: ":443 is connected" in ann.run("status", "d").stdout, 45)
    print("It took", taken)
    if not taken:
        yield "after 45 s Ann has not reached the relay"


tell(story)
