"""`revoke --everywhere` passes a dossier over in silence, though its own visit has just found that the copy may lack work.

Ben lets Mal in while Ann is away for a month, so that the parcel expires. She returns and removes Mal everywhere. The command exits 0 and never names that
dossier, though her visit has opened a gap there. Mal reads what she then writes there. With CONTROL=1 she is away for 29 days.

Promises: 80 (`--everywhere` reaches every dossier that you administer), 117 (a laptop that missed parcels says so).
Right result: the command fails and names the dossier, as it does when no hub answers.
Cause: tideline permissions/dismissal.rs `catch_up` takes any finished visit for an answer, and `knows_its_members` does not look for a gap.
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
    days_pass(31 if FAULT else 29, hub)
    if ann.show("revoke", "--everywhere", mal.key, "--yes").returncode:
        assert FAULT
        return
    ann.show("status", "d")
    visit(ann, ben, ann, mal, ben, ann)
    ann.type("SECRET ")
    visit(ann, mal)
    if "SECRET" in mal.cat():
        yield f"after Ann removed him everywhere, Mal reads {mal.cat()!r}"


tell(story)
