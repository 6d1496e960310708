"""Only the first part of Ann's large import reaches the hub, which is short of room. A lid that closes does the same. The reader's
`status` and `export` say that a document is cut short, but its backup says "the whole history", and `verify` passes it without a word.

Promises: 27, 114 (a partly arrived large change is flagged). The manual: `verify` fails if the copy was "awaiting work".
Right result: the backup has the whole report, or one of its two commands fails until the rest comes or `accept-part` is run.
Cause: neither `Extent::of` in tideline history/bundle.rs nor history/verify.rs looks for an unfinished change, though the file itself shows it.
"""
from office import *
from disks import peer_on_disk
from hubs import Hub, noise, office, visit
from upkeep import nightly


def story():
    peer_on_disk("hub", 16 if FAULT else 64)
    ann, shelf = office([Hub("hub")], "Shelf")
    ann.put("report", noise(16))
    visit(ann, shelf)
    assert ("Only part of a large change" in shelf.show("status", "d").stdout) == FAULT

    file, has_succeeded, _ = nightly(shelf)
    archivist = Peer("Archivist")
    archivist.ask("bundle", "read", file)
    assert FAULT or has_succeeded
    kept, written = len(archivist.cat("report")), len(ann.cat("report"))
    if has_succeeded and kept != written:
        yield f"the backup passes for whole with {kept} of the report's {written} letters"


tell(story)
