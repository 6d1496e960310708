"""A card offers, as Ben's, a figure that he wrote only in another contract. Using it also deletes a sub-clause and a footnote's reference.

In one contract Ann moves the payment clause while Ben makes its 30 days into 35, and that is settled. She then imports a second contract with the same
sentence, a footnote and sub-clauses, and moves that clause while Ben makes its 30 into 45. She takes his wording on every card.

Promises: 61 (one mark, whose choice carries their words), 60.
Right result: one card at most, and the second contract keeps all its lines and says 45 days.
Cause: the clause and its sub-clauses read as one sentence, which is matched to its own cut. tideline-core dossier/merge/collision/moves.rs:112 and
:263 then have its part up to the semicolon look for another. It finds the first contract's, though that was pasted long ago (`was_pasted` is asked only
of what is left over, at :121), and :83-90 accepts that across documents.
Fails with: a card in the second contract offers
Known issue: Moved clauses
"""
from office import *
from texts import *
from clients import *
from drafting import *

PAYMENT = "Payment is due within 30 days."
SUB_CLAUSES = ["Interest runs at 8% a year;", "a fee of £40 is added."]


def settle(ann, ben, name):
    offered = []
    meet(ann, ben)
    for _ in range(4):
        if listed := cards(ann, name):
            offered += [it["text"] for card in listed for it in card["wordings"]]
            use_wording_of(ann, listed[0], ben)
            print("Ann takes Ben's wording")
    return offered


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    make(ann, "Port", [(CLAUSE, it) for it in ("Delivery is monthly.", PAYMENT, "English law applies.")])
    meet(ann, ben)
    if FAULT:
        move_up(ann, "Port", "Payment")
    retype(ben, "Port", "within ", "30", "35")
    settle(ann, ben, "Port")
    assert "within 35 days" in ann.cat("Port")

    lines = [(CLAUSE, "The works start in June."), (CLAUSE, PAYMENT + "†"), *[(SUB_CLAUSE, it) for it in SUB_CLAUSES], (CLAUSE, "Scots law applies.")]
    make(ann, "Pier", [*lines, ("note days", "Working days.")], [("note", "†", "days")])
    meet(ann, ben)
    move_up(ann, "Pier", "Payment", lines=3)
    right = ann.cat("Pier").replace("30", "45")
    retype(ben, "Pier", "within ", "30", "45")
    if foreign := [it for it in settle(ann, ben, "Pier") if "35" in it]:
        yield f"a card in the second contract offers {foreign[0]!r}"
    if ann.cat("Pier") != right:
        yield f"it ends as {ann.cat('Pier')!r}"


tell(story)
