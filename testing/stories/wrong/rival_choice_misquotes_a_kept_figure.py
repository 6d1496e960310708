"""Ann moves a clause while Ben makes its 1400 into 1900. Apart, she presses Keep it as it reads, and he Use this. The next card says "As Ann had it: 100 pounds".

Nobody wrote 100. The 1400 that she kept is not on offer, and Use this under her name makes the rent 100, unmarked.

Promises: 60 (rival choices ask again), 34 (a sentence that nobody wrote is marked).
Right result: Ann's wording has 1400.
Cause: Ann's choice is a firm mark with no edit of the copy (tideline-core dossier/merge/collision/moved_lines/settling.rs:209-224). Her wording is then read
without the digit that Ben's choice typed, but also without the one that it deleted, although she had seen neither.
CONTROL=1: Ann presses Edit and types 1500 instead.
"""
from office import *
from texts import *
from clients import *
from drafting import *


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    make(ann, "lease", [(CLAUSE, it) for it in ("The tenant shall keep the garden tidy.", "The rent is 1400 pounds a month.", "Signed.")])
    meet(ann, ben)
    move_up(ann, "lease", "The rent")
    retype(ben, "lease", "is 1", "4", "9")
    meet(ann, ben)
    [card] = cards(ann, "lease")
    ann.ask("choose", "d", card["id"], *(["--as-it-is"] if FAULT else ["--text", "The rent is 1500 pounds a month."]))
    use_wording_of(ben, card, ben)
    kept = ann.cat("lease").split("\n")[0]
    meet(ann, ben)
    use_wording_of(ann, cards(ann, "lease")[0], ann)
    if text := unmarked(ann, kept, document="lease"):
        yield f"the clause as Ann had it is {kept!r}, but choosing that gives {text.splitlines()[0]!r}"


tell(story)
