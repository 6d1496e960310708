"""Ann drafts a lease, deletes it, and writes another of that name. The block of an earlier comma is then spoilt. `restore --all` gives her one
live lease that has both texts, the discarded rent first. Neither it nor `excluded` says that she had deleted anything, though that block is intact.

Promise: 90 and 3. Edits after a lost one can be restored.
Right: the lease reads as she left it, or the discarded text is labelled, as deleted words are.
Cause: core pack/stranded.rs, `Sheet::apply`, passes over `Setting::DocumentDeleted`, and tideline content/recovery.rs, `Recovery::plan`, joins documents by name.
"""
from office import *
from disks import *
from clients import apart, ask, make


def story():
    ann = offline_founder("Ann")
    comma = written_by(ann, lambda: ann.type(","))
    apart(ann)
    if FAULT:
        ask(ann, "filing", {"delete": {"document": make(ann, "lease", ["Rent is 400."])}})
    make(ann, "lease", ["Rent is 900."])
    ann.stop()
    assert ann.cat("lease") == "Rent is 900."

    spoil(ann, comma)
    ann.show("excluded", "d")
    ann.show("restore", "d", "--all")
    lease = ann.cat("lease")
    assert "Rent is 900." in lease
    if "400" in lease and "Deleted" not in lease:
        yield f"the discarded draft is live text: the lease reads {lease!r}"


tell(story)
