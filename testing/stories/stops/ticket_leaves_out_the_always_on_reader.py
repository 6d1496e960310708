"""Ann follows OPERATING.md, "Without a hub", as printed, which starts no peer of hers. It says that she "remembers that address and passes it on ... to
newcomers in tickets". She lets Ben in, and syncs with the reader again. His ticket does not name the reader, so he cannot join, though the reader is
online and has his grant.

Promise: 98 (the walk-throughs work as printed).
Right result: the ticket names the reader, and Ben joins there.
Cause: node network/request.rs:264 (`Peer::ticket`) names only members with an open stream just now, and not those who last answered (`likely_to_answer`).
"""
from office import *
from disks import admit, offline_founder


def story():
    ann, reader, ben = offline_founder("Ann"), Peer("Shelf"), Peer("Ben")
    admit(ann, reader, role="reader")
    reader.up()
    if not FAULT:
        ann.up()
    ann.ask("sync", "d", "--with", reader.address)
    ticket = ann.grant(ben)
    ann.ask("sync", "d", "--with", reader.address)
    ann.stop()
    ben.show("join", ticket)
    if ben.cat() != "start":
        yield "Ben's ticket does not lead to the always-on reader"


tell(story)
