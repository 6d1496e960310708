"""On a network that lets UDP out and none in, a laptop cannot use its hub's mailbox at all, although the hub's relay works.

With CONTROL=1 the network passes no UDP either way, which is worse, and the mailbox is reached through the relay.

Promise: 23 (laptops that are never on together converge by a hub); MAILBOX, A visit ("or through the hub where that does not pass").
Right result: `sync` goes through the relay, and Ann gets Ben's edit.
Cause: net endpoint.rs:294 sends one handshake by every route at once. The hub answers only by the route on which the first copy came,
which is UDP. node mail/client.rs:111 dials by the relay alone only after a refusal, never after silence.
Needs: root, unshare, nsenter, ip, nft
Fails with: of 3 syncs failed though the relay works, and Ann reads
Known issue: Networks
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben = Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=[hub])
    ben.machine.drop("meta l4proto udp")
    if not FAULT:
        hub.machine.drop(f"ip saddr {ben.machine.ip} meta l4proto udp")

    ben.type("News. ")
    tries = [ben.show("sync", "d").returncode for _ in range(3)]
    ann.ask("sync", "d")
    if any(tries) or "News" not in ann.cat():
        yield f"{sum(map(bool, tries))} of 3 syncs failed though the relay works, and Ann reads {ann.cat()!r}"


tell(story)
