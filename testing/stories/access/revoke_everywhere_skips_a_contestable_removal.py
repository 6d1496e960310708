"""`revoke --everywhere` passes over, in silence, a dossier in which its subject can still contest an earlier removal. He contests, and is an admin again.

Junior Ben has removed Mal from one dossier. Senior Ann then removes Mal everywhere. The command exits 0, says "final", and never names that dossier.

Promises: 80 (`--everywhere` reaches every dossier that you administer), 15, 13.
Right result: Ann's removal is signed there too, as `revoke DOSSIER` would do, so Mal stays out and reads nothing new.
Cause: tideline-api permissions/dismissal.rs:45-50 takes only the dossiers in which he has a role at this moment.
Fails with: after Ann removed him everywhere, Mal contests Ben's removal and is
"""
from office import *
from moves import carry, offline_office
from acts import role
from clauses import reads_new_text


def story():
    dossier, ann, mal, ben = offline_office(Mal="admin", Ben="admin")
    ann.ask("new", "other")
    ann.grant(mal, "editor", "other")
    if FAULT:
        ben.ask("revoke", dossier, mal.key)
        assert carry(ben, ann) and carry(ben, mal)
    assert ann.show("revoke", "--everywhere", mal.key, "--yes").returncode == 0
    mal.run("contest", dossier, "--yes")
    carry(mal, ann)
    if role(ann, mal):
        yield f"after Ann removed him everywhere, Mal contests Ben's removal and is an {role(ann, mal)} again"
    if reads_new_text(ann, mal, dossier):
        yield "he reads what she writes afterwards"


tell(story)
