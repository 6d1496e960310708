"""Ben lets Mal into a dossier, and that waits at the hub. Ann, who is online but has no peer running, removes Mal everywhere. The command exits 0,
says "final", and never names that dossier. Her next `sync` makes him a member on her own laptop with no alert, and he reads what she then writes.

Promises: 80 (`--everywhere` reaches every dossier that you administer), 13.
Right result: Mal is out of that dossier too, and reads nothing new; or the command fails.
Cause: tideline permissions/dismissal.rs:50-52 tests for membership before it refreshes, and with no peer running a refresh asks nobody
(node network/request.rs:244).
Fails with: after Ann removed him everywhere, Mal reads her
"""
from office import *
from hubs import *


def story():
    hub, mal = Hub(), Peer("Mal")
    ann, ben = office([hub], "Ben")
    ann.grant(ben, "admin")
    ann.ask("new", "other")
    ann.grant(mal, dossier="other")
    visit(ann, ben)
    ticket = ben.grant(mal)
    ben.ask("sync", "d")
    mal.ask("join", ticket)
    if not FAULT:
        ann.ask("sync", "d")
    if ann.show("revoke", "--everywhere", mal.key, "--yes").returncode:
        assert FAULT
        return
    ann.show("sync", "d")
    ann.show("status", "d")
    ann.type("SECRET ")
    visit(ann, mal)
    if "SECRET" in mal.cat():
        yield f"after Ann removed him everywhere, Mal reads her {mal.cat()!r}"


tell(story)
