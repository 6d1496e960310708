"""Ann removes Mal and leaves that at both hubs. The first then loses its parcels, and the other stalls.
Ben's `sync` gives up on it, and leaves his new text for Mal at the first. With CONTROL=1 no hub stalls.

Promise: 118 (hubs are asked for removals before anyone is served).
Right result: Mal does not get Ben's text.
Cause: a hub that has not answered a dial within 1.5 s is taken for dead (journal/gate.md).
"""
import signal
from office import *
from hubs import *


def story():
    told, wiped = Hub("told"), Hub("wiped")
    ann, ben, mal = office([told, wiped], "Ben", "Mal")
    ann.ask("revoke", "d", mal.key)
    assert sync_says_left(ann)
    wiped.stop()
    for file in wiped.home.glob("mailboxes.db*"):
        file.unlink()
    wiped.up()
    ben.type("SECRET ")
    if FAULT:
        told.process.send_signal(signal.SIGSTOP)
    ben.show("sync", "d")
    assert FAULT or mal.key in ben.ask("members", "d")["removed"]
    mal.up()
    if until(lambda: "SECRET" in mal.cat(), 60 if FAULT else 5):
        yield f"Mal's removal was at a hub that stalled, and at the other he collects {mal.cat()!r}"


tell(story)
