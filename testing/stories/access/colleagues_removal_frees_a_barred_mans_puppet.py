"""A puppet whom Ann's laptop bars is served again as soon as another admin, who has not heard of the missed removal, removes the puppet's maker.

Ben removes Mal from the old dossier, and Mal lets a puppet into the moved one. Ann bars both. Cy, told only that Mal has left, removes him from
the new dossier. Ann's alert goes, nobody has been asked about the puppet, and she reads all that Ann wrote meanwhile.

Promises: 87, 13 (no text from someone who knew of the removal, by any route).
Right result: Ann's laptop sends the puppet nothing until an admin has kept her by name.
Cause: tideline-core dossier/bars.rs:88-96 takes any removal of the subject for a repetition, and :58-59 then drops his appointees' bars too. They are
removed only by the act's own plan (tideline-api permissions/appointees.rs:19), on a laptop that already bars them.
Fails with: after Cy's removal of Mal, Ann's laptop serves the puppet whom it had
Known issue: Bars
"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    old, ann, ben, cy, mal = offline_office(Ben="admin", Cy="admin", Mal="admin")
    puppet = Peer("Puppet")
    new = ann.ask("move", "d")["dossier"]
    assert carry(ann, mal, new)
    assert ben.ask("revoke", old, mal.key)["removal"] == "final" and carry(ben, ann, old)
    mal.grant(puppet, "reader", new)
    assert all(carry(mal, peer, new) for peer in (ann, cy, puppet))
    assert not reads_new_text(ann, puppet, new, "EARLY")
    if not FAULT:
        assert carry(ben, cy, old) and carry(ann, cy, old)
    assert cy.show("revoke", new, mal.key, "--yes").returncode == 0 and carry(cy, ann, new)
    if reads_new_text(ann, puppet, new):
        yield f"after Cy's removal of Mal, Ann's laptop serves the puppet whom it had barred: {puppet.cat(dossier=new)!r}"


tell(story)
