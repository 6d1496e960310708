"""A hub whose advertised address is its machine's second one, as a floating IP is, has mailboxes that nobody can use, although its relay works.

With CONTROL=1 the same machine advertises its first address.

Promise: 115 (a hub needs no configuration) and 23.
Right result: `sync` succeeds, and Ben gets Ann's edit.
Cause: net pinned.rs:75 sends with no source address, so replies leave from the machine's first address, and the laptop's router drops them.
Nor does the relay help: node mail/client.rs:111 dials by the relay alone only after a refusal, never after silence.
Needs: root, unshare, nsenter, ip, nft
Fails with: of 3 syncs failed though the hub is well, and Ben reads
Known issue: Networks
"""
from wires import *
from office import *


def story():
    hub = HubMachine()
    hub.machine.do("ip address add 10.77.0.200/24 dev line")
    hub.up("--advertise", ("10.77.0.200" if FAULT else hub.machine.ip) + ":443")
    ann, ben = Laptop("Ann"), Laptop("Ben")
    for laptop in (ann, ben):
        # As behind any home router, only replies come in.
        laptop.machine.drop("ct state new")
    ann.ask("new", "d", "--hub", hub.address)
    ann.type("start")
    ann.grant(ben)
    ann.ask("bundle", "write", "d", PLACE / "first")
    ben.ask("bundle", "read", PLACE / "first")

    ann.type("News. ")
    tries = [peer.show("sync", "d").returncode for peer in (ben, ann, ben)]
    if any(tries) or "News" not in ben.cat():
        yield f"{sum(map(bool, tries))} of 3 syncs failed though the hub is well, and Ben reads {ben.cat()!r}"


tell(story)
