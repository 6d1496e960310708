"""Ben and Cy each have some other dossier, whose hub has an IPv4 address. With no peer running, Ben's `sync --with KEY@[IPv6]:PORT` then says
that the peer did not answer, and so does Cy's `join` by a ticket with an IPv6 address. With CONTROL=1 that dossier has no hub.

Promises: 120 (IPv6 works), 108.
Right result: both succeed.
Cause: tideline network.rs `reach_for` adds the sockets of every dossier's hubs to the addresses, and binds 0.0.0.0 unless all are IPv6.
"""
from office import *
from hubs import Hub
from disks import admit, offline_founder


def story():
    hub, ann, ben, cy = Hub(), offline_founder("Ann"), Peer("Ben"), Peer("Cy")
    admit(ann, ben)
    for peer in ben, cy:
        peer.ask("new", "other", *["--hub", hub.address] * FAULT)
    ann.listen = "[::1]:0"
    ann.up()
    if ben.show("sync", "d", "--with", ann.address).returncode:
        yield "a sync over IPv6 fails"
    if cy.show("join", ann.grant(cy)).returncode:
        yield "a join over IPv6 fails"


tell(story)
