"""`revoke --everywhere` passes over, in silence, a dossier of which its user has just been made an admin.

Ann makes Ben an admin and lets Mal in, and both wait at a sound hub. Ben, who has no peer running, removes Mal everywhere. The command exits 0 and never
names that dossier. Mal reads what Ben then writes there. With CONTROL=1 Ben has collected his promotion, though not Mal's grant.

Promises: 80 (`--everywhere` reaches every dossier that you administer); CHANGELOG (it asks a dossier's hubs before passing it over).
Right result: Mal is out of that dossier too, or the command fails.
Cause: tideline permissions/dismissal.rs `catch_up` asks the hubs only where the stale copy already shows the user as an admin.
"""
from office import *
from hubs import *


def story():
    mal = Peer("Mal")
    ann, ben = office([Hub()], "Ben")
    ben.ask("new", "other")
    ben.grant(mal, dossier="other")
    ann.grant(ben, "admin")
    if not FAULT:
        visit(ann, ben)
    ticket = ann.grant(mal)
    ann.ask("sync", "d")
    mal.ask("join", ticket)
    if ben.show("revoke", "--everywhere", mal.key, "--yes").returncode:
        assert FAULT
        return
    visit(ben)
    ben.type("SECRET ")
    visit(ben, mal)
    if "SECRET" in mal.cat():
        yield f"after Ben removed him everywhere, Mal reads {mal.cat()!r}"


tell(story)
