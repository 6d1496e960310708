"""Ann settles a collision at 900 pounds. Ben sees that, and makes it 950. Ann then takes her choice back, as Undo does. The rent reads 950500, and Ben's 950 is not on offer.

The card gives 900 "as Ben had it", so either wording erases his last edit.

Promises: 46 (Undo refuses rather than garble a colleague's edit), 60.
Right result: the undo is refused, or Ben's wording is 950.
Cause: tideline-core dossier/merge/collision/choice.rs `plan_reversal` does not look for later edits of the sentence, and signs the old marks again, with their old sides.
The editor's own check (web/src/editor/history.ts `recordChoice`) has no places to watch.
CONTROL=1: Ben changes another sentence.
"""
from office import *
from texts import *


def story():
    ann, ben = team("The rent is 400 pounds a month.\nNotice is in writing.\nThe deposit is 800 pounds.\n", "Ben")
    change(ann, "400", "500")
    change(ben, "400", "900")
    meet(ann, ben)
    choice = choose(ann, "is 900 ")
    meet(ann, ben)
    change(ben, "900" if FAULT else "800", "950")
    meet(ann, ben)
    ann.show("unchoose", "d", choice)
    offered = [it["text"] for mark in marks(ann) for it in mark["wordings"]]
    if not any("is 950 pounds" in it for it in (ann.cat(), *offered)):
        yield f"it reads {ann.cat().splitlines()[0]!r}, and Ben's last wording is not on offer: {offered}"


tell(story)
