"""Ben adds words to a clause that Ann deletes, so they land in the clause before. Apart, both give them their own clause again.
That leaves a blank line, or the words twice if they stood in the middle of the line. It is marked.

Right result: the text that either choice gave.
Fails with: both made one choice, and read
Known issue: A choice made twice
"""
from office import *
from clients import apart, ask, make
from drafting import CLAUSE, cards
from texts import change, hear, meet, team


def story():
    ann, ben = team("Notes.", "Ben")
    apart(ann, ben)
    for name, gone in ("at the end", "\nMend it. Paint it."), ("in the middle", " Pay tax.\nMend it. Paint it.\nKeep no pets."):
        make(ann, name, ["Terms.", (CLAUSE, "Pay rent. Pay tax."), (CLAUSE, "Mend it. Paint it."), (CLAUSE, "Keep no pets. Be quiet.")])
        hear(ben, ann)
        change(ben, "", " He pays for it.", after="Paint it.", document=name)
        change(ann, gone, "", document=name)
        meet(ann, ben)
        for peer in (ann, ben) if FAULT else (ann,):
            card = next(it for it in cards(peer, name) if it.get("misplacement") == "orphaned_text")
            ask(peer, "choose", {"collision": card["id"], "wording": 0})
        chosen = ann.cat(name)
        meet(ann, ben)
        if ann.cat(name) != chosen:
            yield f"both made one choice, and read {ann.cat(name)!r}"


tell(story)
