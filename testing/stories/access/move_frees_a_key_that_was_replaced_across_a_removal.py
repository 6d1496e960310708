"""A move frees a key that was replaced across a removal.

Ben replaces Mal's key and moves the dossier, while Ann, who is offline, removes Mal and is told that it is final. When they meet, the old dossier
says that nothing new is sent to Mal. The new one has no alert, and Ann's own laptop gives him what she writes there.
With CONTROL=1 his key is not replaced.

Promises: 13, 15, 87.
Right result: the new key is barred in the new dossier too.
Cause: tideline-core dossier/missed_removals.rs, only the removed key is looked for, and it was not carried. The old dossier's own bars are not inherited.
"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    old, ann, ben, mal = offline_office(Ben="admin", Mal="editor")
    laptop = Peer("MalsNewLaptop") if FAULT else mal
    if FAULT:
        ben.ask("replace-key", old, mal.key, laptop.key)
    new = ben.ask("move", "d")["dossier"]
    assert ann.ask("revoke", old, mal.key)["removal"] == "final"
    assert carry(ben, laptop, new) and carry(ben, ann, old) and carry(ben, ann, new)
    ann.show("status", old)
    ann.show("status", new)
    if reads_new_text(ann, laptop, new):
        yield "Mal, whose removal was final, reads Ann's new text in the moved dossier"


tell(story)
