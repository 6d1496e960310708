"""If something else accepts connections at a hub's IPv4 address, its relay is never tried at its IPv6 address.

Here that is another hub. With CONTROL=1 nothing listens there, and the laptop connects by IPv6.

Promises: 40 (laptops find each other through routers), 120 (IPv6 works).
Right result: the laptop connects to the relay.
Cause: net hubs/tunnel.rs, `dial` took the first address that accepts, and every attempt began with the same one, though its TLS had failed.

Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *


def story():
    stranger, hub, ann = HubMachine("stranger"), HubMachine(), Laptop("Ann")
    for machine in (hub.machine, ann.machine):
        machine.do(f"ip address add fd77::{machine.number}/64 dev line nodad")
    if FAULT:
        stranger.up()
    hub.up("--advertise", f"{stranger.machine.ip}:443", "--advertise", f"[fd77::{hub.machine.number}]:443")
    ann.ask("new", "d", "--hub", hub.address)
    ann.up()
    if not until(lambda: ":443 is connected" in ann.run("status", "d").stdout, 15):
        ann.show("status", "d")
        yield "after 15 s Ann has not reached the relay, whose second address works"


tell(story)
