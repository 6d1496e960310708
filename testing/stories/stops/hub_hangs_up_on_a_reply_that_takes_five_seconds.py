"""A laptop on a thin line can never collect a long report from a hub, nor any edit that follows it: the hub hangs up in mid-reply.

The hub takes a connection for idle five seconds after it has queued its reply, however much of that is still on its way. Every
visit asks for the same reply again. Here the line has 2 Mbit/s, as the documents' field link does, and the report 4 MB. At 0.5 Mbit/s,
1 MB is enough. With CONTROL=1 the line has 8 Mbit/s.

Promise: 22 ("left at a hub" means that every other member can collect it) and 23.
Right result: Ben's `sync` brings the report, in the 12 s or so that it needs, and the edit after it.
Cause: hub mailbox/service.rs:139 returns once QUIC has buffered the reply, and :106 and :117 then close the connection after
MAILBOX_IDLE, which discards whatever is not yet delivered.
Needs: root, unshare, nsenter, ip
Fails with: after three syncs on a sound line Ben has
"""
from wires import *
from office import *
from hubs import noise, sync_says_left


def story():
    hub = HubMachine().up()
    ann, ben = Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=[hub])
    report = noise(4)
    ann.put("report", report)
    ann.type("News. ")
    assert sync_says_left(ann)

    ben.machine.shape(2 if FAULT else 8, 2, 100)
    for _ in range(3):
        ben.show("sync", "d")
        if ben.cat("report") == report and "News" in ben.cat():
            return
    yield f"after three syncs on a sound line Ben has {len(ben.cat('report'))} letters of the report, and reads {ben.cat()!r}"


tell(story)
