"""Ben's removal of Mal missed a move, and Mal has let a puppet into the new dossier. Ann waives Mal's bar. That frees the puppet too, whom the command
never names. With CONTROL=1 she waives nothing.

Promises: 38 (acts are previewed), 87.
Right result: the command names everyone who will be served again.
Cause: `move --waive` (tideline-api moving/settling.rs) has no preview of whom else it frees.
"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    old, ann, ben, mal = offline_office(Ben="admin", Mal="admin")
    puppet = Peer("Puppet")
    new = ann.ask("move", "d")["dossier"]
    assert carry(ann, mal, new)
    ben.ask("revoke", old, mal.key)
    mal.grant(puppet, dossier=new)
    assert carry(ben, ann, old) and carry(mal, puppet, new) and carry(mal, ann, new)
    assert not reads_new_text(ann, puppet, new, "EARLY")
    said = ""
    if FAULT:
        done = ann.show("move", new, "--waive", mal.key, "--yes")
        said = done.stdout + done.stderr
    if reads_new_text(ann, puppet, new) and puppet.name not in said and puppet.key[:8] not in said:
        yield "waiving Mal's bar let his puppet read, and did not name her"


tell(story)
