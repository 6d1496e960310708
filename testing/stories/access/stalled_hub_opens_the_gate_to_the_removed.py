"""Ann removes Mal and leaves that at the hub, which then stalls. Ben starts his peer. He cannot tell this hub from a dead one that holds
nothing, and must not keep his work from Cy for ever. With CONTROL=1 the hub does not stall.

Promise: 118 (on a new network, hubs are asked for removals before anyone is served).
Limit: docs/LIMITS.md, "A hub stalls, is out of reach or hides a removal".
Right result: Cy gets Ben's work. Once the hub has answered, Mal gets nothing new.
"""
import signal
from office import *
from hubs import *


def story():
    hub = Hub()
    ann, ben, cy, mal = office([hub], "Ben", "Cy", "Mal")
    ann.ask("revoke", "d", mal.key)
    assert sync_says_left(ann)
    ben.type("NEWS ")
    if FAULT:
        hub.process.send_signal(signal.SIGSTOP)
    ben.up("--manual")
    cy.show("sync", "d", "--with", ben.address)
    if "NEWS" not in cy.cat():
        yield "a silent hub keeps Ben's work from Cy"
    if FAULT:
        hub.process.send_signal(signal.SIGCONT)
        assert until(lambda: ben.run("sync", "d").returncode == 0, 60)
    mal.show("sync", "d", "--with", ben.address)
    if "NEWS" in mal.cat():
        yield f"the hub has answered, and Ben gave Mal {mal.cat()!r}"


tell(story)
