"""`replace-key` makes a reader's new key an admin, if the old key was revoked first, as the notes on a stolen laptop advise.

Ann demotes Gus to reader while Ben, apart, promotes him. Her demotion beats that grant, so Gus is a reader. His laptop is then stolen:
Ann revokes the key and replaces it. The role that is passed on depends on which grant reached her laptop last.

Promise: 83 (`replace-key` passes on role and name).
Right result: the new key is a reader, as it is when the old key has not been revoked first.
Cause: tideline-api permissions/plan.rs:464-469 takes the last seat to have arrived whose grant stands, even one that a demotion had closed.
Fails with: Gus was a reader, and his new key is an
"""
from office import *
from moves import carry, offline_office
from acts import role


def story():
    dossier, ann, ben, gus = offline_office(Ben="admin", Gus="editor")
    new = Peer("New")
    ann.grant(gus, "reader")
    ben.grant(gus, "admin")
    assert carry(ben, ann) and carry(ann, ben) and role(ann, gus) == role(ben, gus) == "reader"
    if FAULT:
        ann.ask("revoke", "--everywhere", gus.key)
    assert ann.show("replace-key", dossier, gus.key, new.key, "--yes").returncode == 0
    if role(ann, new) != "reader":
        yield f"Gus was a reader, and his new key is an {role(ann, new)}"


tell(story)
