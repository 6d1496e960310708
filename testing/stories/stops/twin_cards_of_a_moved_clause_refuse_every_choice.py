"""Ann moves a clause up while Ben adds "not" to it. She then deletes the neighbouring clause, at whose end his word was left. There are now two identical cards, and every choice on either is refused.

The refusal is "several collisions begin that way", on both laptops, though the whole id is given.

Promises: 60 (one choice settles a collision), 61 (a moved clause has one mark).
Right result: there is one card, and a choice settles it.
Cause: tideline-core dossier/merge/collision/moved_lines/stale.rs `is_covered` no longer hides the sentence's own mark behind that of the moved line. tideline
content/collisions.rs `describe` makes an id of the place, text and wordings, which the two share, and `Choose::plan` refuses an id that fits two.
CONTROL=1: she deletes the last clause but one instead.
"""
from office import *
from texts import *
from clients import *
from drafting import *

LINES = ["The tenant shall keep the garden tidy.", "The deposit is refundable at the end.", "Notice is in writing.", "Pets are forbidden.", "Signed."]


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    make(ann, "lease", [(CLAUSE, it) for it in LINES])
    meet(ann, ben)
    move_up(ann, "lease", "The deposit")
    retype(ben, "lease", "deposit is", "", " not")
    meet(ann, ben)
    retype(ann, "lease", "", ann.cat("lease").split("\n")[1 if FAULT else 3] + "\n", "")
    meet(ann, ben)
    for peer in ann, ben:
        for card in cards(peer, "lease"):
            for how in ["1"], ["--as-it-is"], ["--text", "The deposit is not refundable."]:
                if (done := peer.run("choose", "d", card["id"], *how)).returncode == 0:
                    return
    if cards(ann, "lease"):
        yield "every choice is refused: " + done.stderr.splitlines()[0]


tell(story)
