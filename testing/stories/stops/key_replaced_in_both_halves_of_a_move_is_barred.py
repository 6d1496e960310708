"""A key that is replaced in both the old and the moved dossier is barred.

Ann replaces Dee's key in a moved dossier, and is told that an admin must replace it in the old one too. Ben does so, with the same key.
Dee is then sent nothing new, though nobody meant to remove her, and the alert's first remedy removes her. She was served before bars followed a new key.
With CONTROL=1 Ben leaves the old dossier alone.

Promises: 8, 83.
Right result: Dee's new key is served.
Cause: tideline-core dossier/bars.rs, `crosses_a_bar` keeps a missed removal unsettled beside a replacement, even if that removal only replaces the key too.
"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    old, ann, ben, dee = offline_office(Ben="admin", Dee="editor")
    laptop = Peer("DeesNewLaptop")
    new = ann.ask("move", "d")["dossier"]
    ann.show("replace-key", new, dee.key, laptop.key, "--yes")
    assert carry(ann, ben, old) and carry(ann, ben, new) and carry(ann, laptop, new)
    if FAULT:
        ben.ask("replace-key", old, dee.key, laptop.key)
    assert carry(ben, ann, old) and carry(ben, ann, new)
    ann.show("status", new)
    if not reads_new_text(ann, laptop, new):
        yield "Dee's new key is sent nothing, though both admins only let it in"


tell(story)
