"""A sentence that is pasted into a letter is marked "moved here", and a card says that Ben had the letter with another figure. He never saw it.

Ann once moved that clause within a contract, while Ben made its 30 days into 35. That was settled. Later she pastes the old sentence into a letter, as
a quotation. Nothing was cut for that paste.

Promises: 60 (one choice settles a collision), 61 (a moved clause has one mark).
Right result: the letter has no mark, and says 30 days.
Cause: tideline-core dossier/merge/collision/moves.rs:120 lets a paste claim a cut that has been pasted already (`was_pasted` is asked only of what is
left over, at :121), and :83-90 accepts any later text in any document as its copy.
Fails with: Ann's letter is marked, and offers
Known issue: Moved clauses
"""
from office import *
from texts import *
from clients import *
from drafting import *

PAYMENT, OPENING = "Payment is due within 30 days.", "Your first offer said:\n"


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    make(ann, "contract", [(CLAUSE, it) for it in ("Delivery is monthly.", PAYMENT, "English law applies.")])
    meet(ann, ben)
    if FAULT:
        move_up(ann, "contract", "Payment")
    retype(ben, "contract", "within ", "30", "35")
    meet(ann, ben)
    for card in cards(ann, "contract"):
        use_wording_of(ann, card, ben)
    assert "within 35 days" in ann.cat("contract") and not cards(ann, "contract")
    edit(ann, make(ann, "letter", OPENING.split("\n")), [(len(OPENING), 0, PAYMENT)])
    meet(ann, ben)
    for card in cards(ben, "letter"):
        yield f"Ann's letter is marked, and offers {[it['text'] for it in card['wordings']]} as Ben's"
    if ben.cat("letter").strip() != OPENING + PAYMENT:
        yield f"the letter reads {ben.cat('letter')!r}"


tell(story)
