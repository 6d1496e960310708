"""Ann removes Mal and leaves that at the hub, which then stalls. Ben starts his peer, and Mal calls it.
It gives up on the hub, and hands Mal the new text. With CONTROL=1 the hub does not stall.

Promise: 118 (on a new network, hubs are asked for removals before anyone is served).
Right result: Mal does not get Ben's text.
Cause: a hub that has not answered a dial within 4 s is taken for dead (journal/bugs/stalled_hub_opens_the_gate_to_the_removed.md).
Fails with: Mal's removal was at a hub that stalled, and Ben gave him
Known issue: Removals at a hub
"""
import signal
from office import *
from hubs import *


def story():
    hub = Hub()
    ann, ben, mal = office([hub], "Ben", "Mal")
    ann.ask("revoke", "d", mal.key)
    assert sync_says_left(ann)
    ben.type("SECRET ")
    if FAULT:
        hub.process.send_signal(signal.SIGSTOP)
    ben.up("--manual")
    mal.show("sync", "d", "--with", ben.address)
    if "SECRET" in mal.cat():
        yield f"Mal's removal was at a hub that stalled, and Ben gave him {mal.cat()!r}"


tell(story)
