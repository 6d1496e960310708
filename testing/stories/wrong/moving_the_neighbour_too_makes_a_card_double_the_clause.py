"""Ann moves a clause up while Ben changes its figure. Before anyone chooses, she puts the order back by moving the neighbour up, with his stray digits at its end. Using Ben's wordings then doubles the clause.

The first card says that Ben had the clause twice, with both figures, and the stray digits too. Once the cards are used, nothing is marked.

Promises: 61 (one mark, and one choice), 60 (a choice changes nothing else), 34.
Right result: the clause is there once with Ben's figure, and the neighbour has no digits.
Cause: the second move copies Ben's stray digits as part of the neighbour, so they were no longer among the `remains` of
tideline-core dossier/merge/collision/moved_lines/stale.rs. The neighbour's card offered his whole old clause along with them.
CONTROL=1: she puts the order back after the choice.
"""
from office import *
from texts import *
from clients import *
from drafting import *

LINES = ["The tenant shall keep the garden tidy.", "The rent is 400 pounds a month.", "Notice is in writing.", "Signed."]


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    make(ann, "lease", [(CLAUSE, it) for it in LINES])
    meet(ann, ben)
    move_up(ann, "lease", "The rent")
    retype(ben, "lease", "", "400", "900")
    meet(ann, ben)
    if not FAULT:
        use_wording_of(ann, cards(ann, "lease")[0], ben)
    move_up(ann, "lease", "The tenant")
    for _ in range(5):
        for card in cards(ann, "lease")[:1]:
            use_wording_of(ann, card, ben)
    if ann.cat("lease").count("The rent") > 1:
        yield f"the lease has the clause twice: {ann.cat('lease')!r}"


tell(story)
