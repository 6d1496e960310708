"""Waiving the bar on one person also frees, in silence, the puppet of another, whose removal was repeated with --since.

Ben's removals of Mal and Zed missed a move. Mal lets a puppet in, and Ann lowers her to reader, which leaves her barred. Ann repeats Mal's removal
as of that grant; the puppet is neither removed nor mentioned. Ann then waives the removal of Zed, and the puppet reads everything.

Promises: 87, 13, 38; CLI, "Repeating a removal ... also removes the keys that are barred for its subject's sake".
Right result: the puppet reads nothing new, since no admin has kept her by name.
Cause: tideline-api permissions/appointees.rs:62 follows only grants that still stand after the plan, so with --since she is not found as Mal's. She stays
barred only while anybody is (tideline-core dossier/vouching.rs:30), and `move --waive` (tideline-api moving/settling.rs) never asks whom else it frees.
Fails with: once Zed's bar is waived, Mal's puppet reads
"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    old, ann, ben, mal, zed = offline_office(Ben="admin", Mal="admin", Zed="editor")
    puppet = Peer("Puppet")
    new = ann.ask("move", "d")["dossier"]
    assert carry(ann, mal, new)
    for who in mal, zed:
        ben.ask("revoke", old, who.key)
    assert carry(ben, ann, old)
    grant = mal.ask("grant", new, puppet.key, "--role", "editor")["op"]
    assert carry(mal, puppet, new) and carry(mal, ann, new)
    ann.ask("grant", new, puppet.key, "--role", "reader")
    assert not reads_new_text(ann, puppet, new, "EARLY")
    assert ann.show("revoke", new, mal.key, *["--since", grant] * FAULT, "--yes").returncode == 0
    ann.show("move", new, "--waive", zed.key, "--yes")
    if reads_new_text(ann, puppet, new):
        yield f"once Zed's bar is waived, Mal's puppet reads {puppet.cat(dossier=new)!r}"


tell(story)
