"""The always-on reader is killed in the middle of a sync that has shown it Ann's long report. Its next backup passes for the whole history, without
that report. A limit on the size of files kills it here. With CONTROL=1 that limit only fails the sync.

Promises: 27 (a bundle is the whole history), 76.
Right result: the backup brings the report back, or else one of its commands fails.
Cause: what a catch-up lacked is recorded only as it ends (journal/bugs/backup_claims_the_whole_history_while_work_is_awaited.md).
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
    ann, shelf = offline_founder("Ann"), Peer("Shelf")
    admit(ann, shelf, role="reader")
    ann.put("report", prose(2))
    ann.up("--manual")
    assert shelf.show("sync", "d", "--with", ann.address, preexec_fn=die_beyond(256 << 10) if FAULT else little_room).returncode
    has, written = len(shelf.cat("report")), len(ann.cat("report"))
    if nightly(shelf)[1] and has < written:
        yield f"the killed reader's backup passes for whole, with {has} of the report's {written} letters"


tell(story)
