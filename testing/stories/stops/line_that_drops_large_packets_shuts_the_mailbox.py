"""A laptop whose line drops large packets, TCP's as well as UDP's, can neither leave work at its hub nor collect any.

Ann's line drops them on the way out, and Ben's on the way in, as a tunnel does that sends no ICMP. With CONTROL=1 neither does.

Promise: 23 (laptops that are never on together converge by a hub).
Right result: both reach the mailbox through the relay, in small segments, and Ben gets Ann's paste.
Cause: QUIC's packets cannot be made smaller, and TCP sent the same large segments again on every new link to the relay.
Needs: root, unshare, nsenter, ip, nft
"""
from collections.abc import Iterator
from wires import *
from office import *


def story() -> Iterator[str]:
    hub = HubMachine().up()
    ann, ben = Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=[hub])
    ann.machine.upward.loses = lambda frame: FAULT and len(frame) > 1100
    ben.machine.downward.loses = lambda frame: FAULT and len(frame) > 900

    paste = prose(0.02)
    ann.type(paste)
    ann.up()
    ben.machine.drop(f"ip saddr {ann.machine.ip}")
    if not until(lambda: ann.ask("status", "d")["hubs"][0]["unposted"] == 0, 30):
        yield "after 30 s Ann has not left her paste at the hub"
    ann.stop()
    ben.up()
    if not until(lambda: paste in ben.cat(), 30):
        yield "after 30 s Ben has not collected it"


tell(story)
