"""A deleted clause came back unmarked, if a colleague moved it by cutting its halves with another edit in between.

Ben deletes a clause. Ann, apart, copies it to the end, deletes its first half, corrects a word elsewhere, and deletes its second half.
With CONTROL=1 she makes the correction afterwards.

Right result: the clause is marked, or stays deleted.
Cause: only deletions that directly followed each other were one cut (journal/bugs/clause_cut_in_several_goes.md).
"""
from office import *
from texts import *

CLAUSE = "The tenant shall keep no dogs or cats upon the premises at any time. "


def story():
    ann, ben = team(f"Rent is due monthly. {CLAUSE}Notice is thirty days.\nThe law of England applies.\n", "Ben")
    change(ben, CLAUSE, "")
    ann.type(CLAUSE, at=len(ann.cat()))
    first, second, correction = (CLAUSE[:34], ""), (CLAUSE[34:], ""), ("England", "Scotland")
    for old, new in (first, correction, second) if FAULT else (first, second, correction):
        change(ann, old, new)
    meet(ann, ben)
    print(repr(ben.cat()), len(marks(ben)), "marked")
    if CLAUSE in ben.cat() and not marks(ben):
        yield "the clause that Ben deleted is back, and nothing is marked"


tell(story)
