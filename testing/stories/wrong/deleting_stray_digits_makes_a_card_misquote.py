"""If a colleague's stray digits are deleted by hand, the card says that he wrote "£,000", and using it leaves that figure unmarked.

Apart, Ann moves a clause up, and Ben makes its £500,000 into £750,000. His "750" shows at the end of another clause, where Ann deletes it. Then she
takes his wording.

Promises: 61 (one choice carries their words), 34.
Right result: what is offered as Ben's is what Ben wrote, and the clause ends at £750,000.
Cause: tideline-core dossier/merge/collision/moved_lines/walk.rs:67 counts anybody's later deletion of the remains as a change to the moved line,
and moved_lines/stale.rs:278 offers the result under Ben's name.
Fails with: Ben's wording was taken, and with
"""
from office import *
from texts import *
from clients import *
from drafting import *


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    make(ann, "contract", [(CLAUSE, it) for it in ("Delivery is monthly.", "Liability is capped at £500,000.", "English law applies.")])
    meet(ann, ben)
    move_up(ann, "contract", "Liability")
    retype(ben, "contract", "£", "500", "750")
    meet(ann, ben)
    if FAULT and "monthly.750" in ann.cat("contract"):
        retype(ann, "contract", "monthly.", "750", "")
    for _ in range(3):
        if listed := cards(ann, "contract"):
            use_wording_of(ann, listed[0], ben)
    if (text := ann.cat("contract").splitlines()) != ["Liability is capped at £750,000.", "Delivery is monthly.", "English law applies."]:
        yield f"Ben's wording was taken, and with {len(cards(ann, 'contract'))} marks the contract reads {text}"


tell(story)
