"""Ann and Ben each restore Dee's clause while apart. Ann strikes out its "not", and Ben is excluded. Restoring all deletes her copy,
which Ben never saw, and puts in his. Her striking is gone, with no mark. At b38d5bc3 her copy stayed, beside his.

Promises: 1, 19, 47.
Right result: her struck word stays struck.
Cause: tideline-core dossier/restored_copies.rs takes the deletion that ends Ben's restoration for a correction, and carries it over to Ann's copy (47298114).
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben, dee = team("Rent is due. Notice is written.", "Ben", "Dee")
    change(dee, "", " Pets are not allowed.", after="due.")
    ann.ask("revoke", "d", dee.key)
    meet(ann, ben, dee)
    for who in [ann, ben][: 1 + FAULT]:
        who.ask("restore", "d", "--all")
    slot = ann.cat().index("not ") + 1
    apart(ann)
    edit(ann, id_of(ann), spans=[("strike", slot, slot + 3, "1")])
    ann.ask("revoke", "d", ben.key)
    hear(ann, ben)
    is_struck = lambda: any(slots(ann, id_of(ann))[1]["strike"])
    assert is_struck()
    ann.show("restore", "d", "--all")
    if not is_struck():
        yield f"her striking is gone: {ann.cat()!r}, with {len(marks(ann))} marked"


tell(story)
