"""Ann moves a clause that Ben deletes. Apart, she presses Keep it as it reads, and he Use this. Once they sync the clause is gone, and nobody is asked again.

So it is if he had deleted only its "not". Ann saw her choice saved, and no mark tells her that it has lost.

Promise: 60 (rival choices ask again; GUIDE: "If two people choose differently before they have synced, both are asked again").
Right result: the place is marked, and the words that Ann kept are on offer.
Cause: tideline-core dossier/merge/collision/moved_lines/hearings.rs:47 lets any standing choice answer for Ben's change, and nothing compares two such choices.
Ann's keeping edits nothing in the copy (settling.rs:209-224), so Ben's deletion there crosses no edit of hers.
CONTROL=1: Ann changes a figure in the clause instead of moving it, and chooses her own wording.
"""
from office import *
from texts import *
from clients import *
from drafting import *

# A clause, and what Ben deletes.
CASES = {
    "lease": ("The tenant may not sublet for over 14 days.", "not "),
    "sale": ("The buyer can cancel within 14 days of delivery.", "The buyer can cancel within 14 days of delivery.\n"),
}


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    for name, (moved, deleted) in CASES.items():
        make(ann, name, [(CLAUSE, it) for it in (f"These are the terms of the {name}.", moved, "Signed.")])
        meet(ann, ben)
        if FAULT:
            move_up(ann, name, moved)
        else:
            retype(ann, name, "", "14", "28")
        retype(ben, name, "", deleted, "")
        meet(ann, ben)
        use_wording_of(ann, cards(ann, name)[0], ann)
        use_wording_of(ben, cards(ben, name)[0], ben)
        [kept] = [it for it in ann.cat(name).split("\n") if it.startswith(moved[:20])]
        meet(ann, ben)
        if kept not in ann.cat(name) and not cards(ann, name) and not cards(ben, name):
            yield f"Ann kept {kept!r}, the {name} reads {ann.cat(name)!r}, and nobody is asked again"


tell(story)
