"""Ben reorders a list in a file, while Ann moves a later item. The card's one wording had only the first letter of that item, and choosing it left a line of one letter.

With CONTROL=1 she moves nothing.
Promises: 34.
Right result: whatever is chosen, each item stands once, and there is no other line.
Cause: the letter at which her move crossed his import's claim was taken for a wording that had been lost.
"""
from clients import apart, ask
from office import FAULT, Peer, tell

ITEMS = ["Alpha pays rent:\n", "Beta insures it;\n", "Gamma repairs it;\n", "Delta cleans it; and\n", "Epsilon guards it.\n", "Zeta signs.\n"]


def story():
    ann, ben = Peer("Ann"), Peer("Ben")
    ann.ask("new", "d")
    ann.type("".join(ITEMS))
    apart(ann)
    ann.invite(ben)
    if FAULT:
        ann.ask("edit", "d", "story", "--at", len("".join(ITEMS[:4])), "--delete", len(ITEMS[4]))
        ann.type(ITEMS[4])
    ben.put("story", "".join([ITEMS[1], ITEMS[0], *ITEMS[2:]]))
    ben.ask("sync", "d", "--with", ann.address)
    for card in ask(ann, "collisions")["listed"]:
        ask(ann, "choose", {"collision": card["id"], "document": card["document"], "wording": 0 if card["wordings"] else None})
    if sorted(ann.cat().splitlines(True)) != sorted(ITEMS) or ask(ann, "collisions")["total"]:
        yield f"after the choice it reads {ann.cat()!r}"


tell(story)
