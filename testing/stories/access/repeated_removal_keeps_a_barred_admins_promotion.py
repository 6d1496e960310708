"""A removed admin promotes a reader to admin in the moved dossier that his removal missed. Repeating the removal keeps that, and names nobody.

No alert is left, and what the reader then writes counts. A second `move` likewise carries him as an admin.

Promises: 87 (a removal that missed a move), 77 (readers only read), 15 (after "final", nothing that he signs counts).
Right result: once the removal is repeated, or the dossier is moved again, Ed is the reader that honest admins made him.
Cause: tideline-api permissions/appointees.rs:72 looks only at those who are barred from reading (tideline-core dossier/bars.rs:132, `readers`),
and never at the `admins` for whom only the barred have vouched (dossier/vouching.rs:50). So does tideline-api moving/company.rs:103.
Fails with: a second move, in place of the repetition, carries Ed as an admin too
"""
from office import *
from moves import carry, offline_office
from acts import role, second_laptop


def story():
    old, ann, ben, mal, ed = offline_office(Ben="admin", Mal="admin", Ed="reader")
    new = ann.ask("move", "d")["dossier"]
    assert carry(ann, mal, new)
    assert ben.ask("revoke", old, mal.key)["removal"] == "final" and carry(ben, ann, old)
    if FAULT:
        mal.grant(ed, "admin", new)
    assert carry(mal, ann, new)
    other_way = second_laptop(ann)

    assert ann.show("revoke", new, mal.key, "--yes").returncode == 0
    if role(ann, ed, new) not in ("reader", None):
        yield f"with Mal's removal repeated, reader Ed is an {role(ann, ed, new)} on Mal's word alone"
    carry(ann, ed, new)
    ed.run("edit", new, "story", "--at", 0, "--insert", "FORGED ")
    carry(ed, ann, new)
    if "FORGED" in ann.cat(dossier=new):
        yield "what he writes counts"

    newest = other_way.ask("move", new)["dossier"]
    if role(other_way, ed, newest) not in ("reader", None):
        yield "a second move, in place of the repetition, carries Ed as an admin too"


tell(story)
