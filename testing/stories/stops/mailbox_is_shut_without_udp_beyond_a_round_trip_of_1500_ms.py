"""On a line that passes no UDP and has a round trip of two seconds, `sync` never reaches the hub's mailbox.

The line loses nothing, and the relay can be reached on it. With CONTROL=1 the round trip is 0.6 s.

Promise: 23 (laptops that are never on together converge by a hub).
Right result: Ann gets Ben's edit.
Cause: net dialling.rs gives a dial eight seconds (DIAL_TIMEOUT) whatever the round trip, and entering the relay takes four round trips of those.

Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben = Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=[hub])
    hub.machine.drop(f"ip saddr {ben.machine.ip} meta l4proto udp")
    ben.machine.shape(2, 2, 2000 if FAULT else 600)

    ben.type("News. ")
    tries = [ben.show("sync", "d").returncode for _ in range(2)]
    ann.ask("sync", "d")
    if "News" not in ann.cat():
        yield f"{sum(map(bool, tries))} of 2 syncs failed on a line that loses nothing, and Ann reads {ann.cat()!r}"


tell(story)
