"""Ben deletes a clause. Ann, apart, moves it, and either lengthens it until under half is the old words, or then replaces it in other words.
The clause is back, unmarked.

Right result: it is marked, as it is when she only moves it.
"""
from office import *
from texts import change, hear, marks, team

CLAUSE = "The tenant shall keep the roof and the gutters in good repair at all times and at his own cost. "
LONGER = CLAUSE[:-2] + ", whether or not any surveyor whom either party may appoint has asked for such work,"
LONGER += " and however much rain, wind, frost or snow may have caused whatever damage is found. "
# What she writes in the new place, and what she then types over that.
MOVES = {"lengthened": (LONGER, None), "replaced": (CLAUSE, "Upkeep of roofing falls on the lessee. ")} if FAULT else {"kept": (CLAUSE, None)}


def story():
    ann, ben = team("Notes.", "Ben")
    for how, (copy, replacement) in MOVES.items():
        ann.put(how, f"Rent is 400 pounds. {CLAUSE}Notice is in writing. Disputes go to London. ")
        hear(ben, ann)
        for peer in ann, ben:
            change(peer, CLAUSE, "", document=how)
        ann.type(copy, how, at=len(ann.cat(how)))
        if replacement:
            change(ann, copy, replacement, document=how)
        hear(ben, ann)
        if (replacement or copy) in ben.cat(how) and not marks(ben, how):
            yield f"the clause that Ben deleted is back, unmarked, after it was moved and {how}"


tell(story)
