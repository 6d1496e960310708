"""Removing a stolen key everywhere bars its successor in a moved dossier.

Ann replaces Dee's stolen key in a moved dossier. Ben, who has seen that, removes the stolen key everywhere, which signs in the old dossier.
Dee's new key is then sent nothing in the new one. It was served before bars followed a new key.
With CONTROL=1 Ben removes nothing.

Promises: 8, 80, 83.
Right result: Dee's new key is served, since the remover had seen it let in.
Cause: tideline-core dossier/bars.rs, `crosses_a_bar` takes any removal in the old dossier to have crossed the replacement, even one that came after it.
"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    old, ann, ben, dee = offline_office(Ben="admin", Dee="editor")
    laptop = Peer("DeesNewLaptop")
    new = ann.ask("move", "d")["dossier"]
    ann.ask("replace-key", new, dee.key, laptop.key)
    assert carry(ann, ben, old) and carry(ann, ben, new) and carry(ann, laptop, new)
    if FAULT:
        ben.ask("revoke", "--everywhere", dee.key)
    assert carry(ben, ann, old) and carry(ben, ann, new)
    ann.show("status", new)
    if not reads_new_text(ann, laptop, new):
        yield "Dee's new key is sent nothing, once her stolen one is removed everywhere"


tell(story)
