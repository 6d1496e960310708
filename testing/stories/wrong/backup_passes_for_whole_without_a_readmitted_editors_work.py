"""The always-on reader's disk is full, so it turns Dee's report away. Its nightly backup says "the whole history" and passes `verify`,
without that report. It takes a Dee who was once removed with work unsent, and has been let back in. The control's Dee was never removed.

Promises: 27. The manual: "`verify` fails if the bundle says that it lacks work: the copy was damaged, half received or awaiting work".
Right result: the backup has the report, or one of its two commands fails.
Cause: node dossier/awaited.rs `is_missing` took an operation for present if any branch of its author's log was as long. Someone who is
let back in forks from her last edit that counts, so all that she wrote was taken for present until it outgrew her excluded work.
"""
from office import *
from disks import admit, fill, offline_founder, peer_on_disk
from upkeep import nightly


def story():
    ann, dee, shelf = offline_founder("Ann"), Peer("Dee"), peer_on_disk("Shelf", 32)
    admit(ann, dee)
    admit(ann, shelf, role="reader")
    dee.put("draft", prose(1))
    if FAULT:
        ann.ask("revoke", "d", dee.key)
        ann.grant(dee)
    ann.up("--manual")
    for peer in dee, shelf:
        peer.ask("sync", "d", "--with", ann.address)
    ann.stop()

    shelf.up("--manual")
    fill(shelf)
    dee.put("report", prose(0.5))
    assert "make room" in dee.show("sync", "d", "--with", shelf.address).stderr
    assert until(lambda: not shelf.ask("status", "d")["peers"])
    assert shelf.cat("report") != dee.cat("report")
    if nightly(shelf)[1]:
        yield "the backup passes for whole without the report that its peer turned away"


tell(story)
