"""Apart, Ann changes a row's quantity and Ben its price. The row is marked, and each wording on offer undoes the other's change.

Right result: both changes stand, unmarked.
"""
from office import *
from clients import apart, make
from drafting import cards, retype
from texts import hear, team


def story():
    ann, ben = team("Notes.", "Ben")
    apart(ann, ben)
    make(ann, "order", [("row", it) for it in ("Item\tQuantity\tPrice", "Copper wire\t12\t400", "Hemp rope\t35\t650")])
    hear(ben, ann)
    retype(ann, "order", "\t", "12", "48")
    retype(ben, "order", "\t", "400" if FAULT else "650", "975")
    hear(ann, ben)
    assert "\t48\t" in ann.cat("order") and "\t975" in ann.cat("order")
    for card in cards(ann, "order"):
        yield f"the row is marked, and offers {[it['text'] for it in card['wordings']]}"


tell(story)
