"""A choice on one card erases a colleague's new figures from two others, which then say that he wrote "3 days" and "£,000".

Apart, Ann moves two neighbouring clauses up, and Ben makes 30 days into 35 and £500,000 into £750,000. His digits stay behind, in "Delivery is
monthly.5750", which gets a third card. Ann takes Ben's wording on every card, the last first. The contract ends with "3 days" and "£,000", unmarked.

Promises: 60 (a choice changes nothing else), 61, 34, 1.
Right result: 35 days and £750,000, in any order of choices.
Cause: tideline-core dossier/merge/collision/moved_lines/stale.rs:115-130 asks of one move at a time whether its remains explain a sentence, so the
remains of two moves get a card of their own. Its choice deletes them, and moved_lines/walk.rs:67 takes that deletion for a part of Ben's wording.
Fails with: Ben's wording was taken on every card, and with
"""
from office import *
from texts import *
from clients import *
from drafting import *

CLAUSES = ["Delivery is monthly.", "Payment is due within 30 days.", "Liability is capped at £500,000.", "English law applies."]
RIGHT = ["Payment is due within 35 days.", "Liability is capped at £750,000.", "Delivery is monthly.", "English law applies."]


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    make(ann, "contract", [(CLAUSE, it) for it in CLAUSES])
    meet(ann, ben)
    move_up(ann, "contract", "Payment")
    move_up(ann, "contract", "Liability")
    retype(ben, "contract", "within 3", "0", "5")
    retype(ben, "contract", "£", "500", "750")
    meet(ann, ben)
    for _ in range(6):
        if listed := cards(ann, "contract"):
            use_wording_of(ann, listed[-1 if FAULT else 0], ben)
            print("Ann takes Ben's wording")
    meet(ann, ben)
    if (text := ben.cat("contract").splitlines()) != RIGHT:
        yield f"Ben's wording was taken on every card, and with {len(cards(ben, 'contract'))} marks the contract reads {text}"


tell(story)
