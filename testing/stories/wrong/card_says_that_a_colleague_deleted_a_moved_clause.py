"""Ann moves two clauses up while Ben changes their figures. After they sync, he adds a word to one of them, and both his figures are taken. A further card then says that he had deleted that clause.

He never did. Its other wording is Ann's old one, so Use this erases either the clause or both his changes.

Promises: 60, 61 (a moved clause has one mark, and one choice settles it).
Right result: no card says that anyone deleted the clause.
Cause (likely): the other clause's stray digits follow a stop, and so begin this clause's sentence. His typing signs a mark there (tideline-core
dossier/merge/collision/recorder.rs `marks_due`) which names his earlier edit as a side. That edit had not seen the copy, so its wording is empty.
CONTROL=1: he adds the word after the two choices.
"""
from office import *
from texts import *
from clients import *
from drafting import *

SUBJECTS = {"rent": "gas", "deposit": "water", "fee": "power", "charge": "tax", "levy": "rates"}


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    make(ann, "lease", [(CLAUSE, f"The {it} is {nth}00 pounds, and {SUBJECTS[it]} is not included.") for nth, it in enumerate(SUBJECTS, 1)])
    meet(ann, ben)
    move_up(ann, "lease", "The deposit")
    move_up(ann, "lease", "The charge")
    retype(ben, "lease", "", "400", "777")
    retype(ben, "lease", "", "200", "877")
    meet(ann, ben)
    if FAULT:
        retype(ben, "lease", "The charge", "", " yearly")
    for figure in "877", "777":
        use_wording_of(ben, next(it for it in cards(ben, "lease") if any(figure in left["text"] for left in it["left_behind"])), ben)
    if not FAULT:
        retype(ben, "lease", "The charge", "", " yearly")
    meet(ann, ben)
    for card in cards(ann, "lease"):
        if "charge" in card["text"] and any(not it["text"] and ben.key in [who["key"] for who in it["authors"]] for it in card["wordings"]):
            yield f"a card says that Ben had deleted {card['text']!r}"


tell(story)
