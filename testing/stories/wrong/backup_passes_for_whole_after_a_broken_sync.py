"""Two always-on readers sync with Ann, who shows them a long report. One has no room for it, and the other is killed as it comes. The next backup of each
passes for the whole history, without that report. A limit on the size of files does both here. With CONTROL=1 the syncs finish.

Promises: 27 (a bundle is the whole history), 76.
Right result: the backup brings the report back, or else one of its commands fails.
Cause: what a colleague was seen to hold is not remembered after such a sync.
Fails with: the killed reader's backup passes for whole, with
"""
import resource, signal
from office import *
from disks import admit, offline_founder
from moves import die_beyond
from upkeep import nightly


def little_room():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (256 << 10, 256 << 10))


def story():
    ann, full, killed = offline_founder("Ann"), Peer("Full"), Peer("Killed")
    admit(ann, full, killed, role="reader")
    ann.put("report", prose(2))
    ann.up("--manual")
    for shelf, limit in (full, little_room), (killed, die_beyond(256 << 10)):
        sync = shelf.show("sync", "d", "--with", ann.address, preexec_fn=limit if FAULT else None)
        assert bool(sync.returncode) == FAULT
        has, written = len(shelf.cat("report")), len(ann.cat("report"))
        if nightly(shelf, f"{shelf.name}.bundle")[1] and has < written:
            yield f"the {shelf.name.lower()} reader's backup passes for whole, with {has} of the report's {written} letters"


tell(story)
