"""Apart, Ann swaps two rows and changes a quantity, and Ben changes both prices. Taking his wording on each card leaves an empty row.

Right result: the table, settled.
"""
from office import *
from clients import apart, make, reading
from drafting import cards, move_up, retype, use_wording_of
from texts import hear, team

ROWS = ["Item\tQuantity\tPrice", "Copper wire\t12\t400", "Hemp rope\t35\t650", "Pine tar\t7\t80"]


def story():
    ann, ben = team("Notes.", "Ben")
    apart(ann, ben)
    order = make(ann, "order", ["The order", *(("row", it) for it in ROWS), "That is all."])
    hear(ben, ann)
    if FAULT:
        move_up(ann, "order", "Hemp rope")
    retype(ann, "order", "wire\t", "12", "48")
    retype(ben, "order", "12\t", "400", "975")
    retype(ben, "order", "35\t", "650", "721")
    hear(ann, ben)
    for _ in ROWS:
        his = [card for card in cards(ann, "order") if any(price in it["text"] for it in card["wordings"] for price in ("975", "721"))]
        if his:
            use_wording_of(ann, his[0], ben)
    lines = [text for _, text in reading(ann, order)]
    print(lines)
    if not all(it.strip() for it in lines):
        yield f"an empty row is left: {lines}"


tell(story)
