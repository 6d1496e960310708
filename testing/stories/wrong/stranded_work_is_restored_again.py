"""After a spoilt block, Ann restores her stranded lease, and later makes its 400 into 900. `excluded` still offers the lease, `dismiss --all` refuses it,
and the next `restore --all` signs a second lease, with the withdrawn 400, for all her colleagues.

Promise: 19 (work can be restored, once), 90.
Right result: what has been restored is not restored again.
Cause: tideline content/stranded.rs `Recovery::plan` takes work for restored only while some document still has exactly its name and text. Nothing retires it.
"""
from office import *
from disks import *


def story():
    ann = offline_founder("Ann")
    comma = written_by(ann, lambda: ann.type(","))
    ann.type("The rent is 400.", "lease")
    spoil(ann, comma)
    ann.ask("accept-loss", "d")
    ann.show("restore", "d", "--all")
    assert ann.cat("lease") == "The rent is 400."
    if FAULT:
        ann.ask("edit", "d", "lease", "--at", 12, "--delete", 3, "--insert", "900")
    ann.show("restore", "d", "--all")
    leases = {it["name"]: ann.cat(it["name"]) for it in ann.ask("list", "d") if it["name"] != "story"}
    if len(leases) > 1:
        yield f"the stranded lease was restored twice: {leases}"


tell(story)
