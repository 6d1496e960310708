"""The always-on reader has word of a removal, but not the long report that the removal follows, so it knows that it lacks work that counts.
The nightly `bundle write && verify` says "It holds the whole history", warns of nothing and exits 0. The file has 5 of the dossier's two million letters.

Promise: 27 and 76. A bundle is the whole history, and brings a dossier back.
Right: the backup brings the report back, or else does not pass for whole: one of its commands fails, as it does when one exhibit is missing.
Cause: tideline history/bundle.rs:42-52 gives `Whole` unless the copy is damaged or a first one, whatever notices or held packs show to be missing.
Fails with: the nightly backup exits 0, with
"""
from office import *
from disks import *
from upkeep import *


def story():
    ann, ben, shelf = offline_founder("Ann"), Peer("Ben"), Peer("Shelf")
    admit(ann, ben)
    admit(ann, shelf, role="reader")
    remove_by_notice(ann, ben, shelf)
    if not FAULT:
        carry(ann, shelf)

    shelf.show("status", "d")
    file, has_succeeded, _ = nightly(shelf)
    archivist = Peer("Archivist")
    archivist.show("bundle", "read", file)
    assert FAULT or has_succeeded
    if has_succeeded and archivist.cat("archive") != ann.cat("archive"):
        yield f"the nightly backup exits 0, with {len(archivist.cat('archive'))} of the report's {len(ann.cat('archive'))} letters"


tell(story)
