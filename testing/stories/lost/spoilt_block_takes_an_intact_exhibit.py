"""Ann attaches a deed while offline, and sixteen bytes of the block that lists it are spoilt. The deed's file is intact, but can never be read again.

Promises: 25 (a confirmed exhibit can be fetched, byte for byte), 1.
Right result: the deed comes back, at the latest after `accept-loss` and `restore --all`.
Cause: that block holds the only copy of the file's key, and core pack/stranded.rs finds exhibits only in intact blocks.
A second copy, sealed beside the file, would do.
Fails with: the deed cannot be fetched, with files of these sizes in the home
"""
from office import *
from disks import offline_founder, spoil, written_by
from moves import attach, fetch


def story():
    ann, deeds = offline_founder("Ann"), []
    comma = written_by(ann, lambda: ann.type(","))
    listing = written_by(ann, lambda: deeds.append(attach(ann)))
    spoil(ann, listing if FAULT else comma)
    ann.show("status", "d")
    ann.show("accept-loss", "d", "--yes")
    ann.show("restore", "d", "--all")
    if fetch(ann) != deeds[0]:
        sizes = [file.stat().st_size for file in (ann.home / "blobs").glob("*/*")]
        yield f"the deed cannot be fetched, with files of these sizes in the home: {sizes}"


tell(story)
