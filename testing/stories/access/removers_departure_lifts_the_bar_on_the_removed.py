"""A removal that missed a move stops barring its subject as soon as its author leaves. Nobody has repeated or waived it.

Ben removes Mal from the old dossier, and Ann's laptop bars Mal in the new one. Ben retires, and Ann removes him, keeping all his work; the preview
does not mention Mal. Mal then reads all that she has written.

Promises: 87 (it bars its subject until repeated or waived), 13, 38.
Right result: Mal reads nothing new until an admin waives the removal. Either the bar stays, or the act that would end it also repeats the removal.
Cause: tideline-core dossier/bars.rs:70-74 asks whether the author's key is an admin now. tideline-api permissions/appointees.rs:55-58 sees a bar end only
if its own subject is revoked.
Fails with: once Ben has retired, the man whom he removed reads Ann's new text
"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    old, ann, ben, mal = offline_office(Ben="admin", Mal="editor")
    new = ann.ask("move", "d")["dossier"]
    assert carry(ann, mal, new) and ben.ask("revoke", old, mal.key)["removal"] == "final"
    assert carry(ben, ann, old) and not reads_new_text(ann, mal, new, "EARLY")
    if FAULT:
        ann.show("revoke", new, ben.key, "--yes")
    if reads_new_text(ann, mal, new):
        yield f"once Ben has retired, the man whom he removed reads Ann's new text: {mal.cat(dossier=new)!r}"


tell(story)
