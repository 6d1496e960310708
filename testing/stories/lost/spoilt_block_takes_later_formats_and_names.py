"""The block of one unsynced comma is spoilt. Ann had since made a figure bold in an older document, and renamed that. Those blocks are intact,
yet after `accept-loss` and `restore --all` both changes are gone.

Promises: 1, 90 (edits after a lost one can be restored), 33.
Right result: the document has its emphasis and its new name.
Cause: core pack/stranded.rs brings back formats and names only for documents that are themselves stranded.
"""
from office import *
from disks import offline_founder, spoil, written_by
from clients import apart, ask, emphasize, id_of, reading


def story():
    ann = offline_founder("Ann")
    ann.put("draft", "The rent is 400 pounds.")
    comma = written_by(ann, lambda: ann.type(","))
    apart(ann)
    draft = id_of(ann, "draft")
    emphasize(ann, draft, "400", "bold")
    ask(ann, "filing", {"rename": {"document": draft, "name": "lease"}})
    ann.stop()
    if FAULT:
        spoil(ann, comma)
    ann.show("accept-loss", "d", "--yes")
    ann.show("restore", "d", "--all")
    apart(ann)
    if not any("<bold>400</>" in line for _, line in reading(ann, draft)):
        yield "the later emphasis is lost"
    if "rent" not in ann.cat("lease"):
        yield "the later renaming is lost"


tell(story)
