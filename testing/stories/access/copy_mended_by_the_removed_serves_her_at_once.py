"""A copy that the removed person mends serves her at once, without hearing its hub.

Ann's removal of Dee is left at the hub, and Ben has unsent notes. His disk spoils the dossier's first block, so his copy counts as half a first one. Dee
calls and mends it. In that same session it sends her the notes. The hub takes 0.8 s to answer, which is within its time.
With CONTROL=1 nothing is spoilt.

Promises: 118 (hubs are asked for removals before anyone is served), 89.
Right result: he hears the hub first, and Dee gets nothing new.
Cause: node mail/gate.rs, `clear` let half a copy through since it sends nothing, and that clearance outlasted its completion.
"""
from office import *
import signal, threading
from disks import *
from hubs import Hub, sync_says_left, visit


def story():
    hub, ben, dee = Hub(), Peer("Ben"), Peer("Dee")
    ann = offline_founder("Ann", "--hub", hub.address)
    admit(ann, ben, dee)
    founding = rows(log_of(ben))
    ann.put("report", prose(0.1))
    visit(ann, ben, dee, ann)
    dee.up()
    # Her peer must have ended its first visits, so that it does not hear of the removal.
    time.sleep(3)
    ben.put("notes", "The source is Kim.")
    ann.ask("revoke", "d", dee.key)
    assert sync_says_left(ann)
    if FAULT:
        spoil(ben, founding)
    hub.process.send_signal(signal.SIGSTOP)
    ben.up()
    threading.Timer(0.8, hub.process.send_signal, [signal.SIGCONT]).start()
    dee.show("sync", "d", "--with", ben.address)
    if until(lambda: "Kim" in dee.cat("notes"), 3):
        yield "Dee reads Ben's notes, though her removal was waiting at the hub"


tell(story)
