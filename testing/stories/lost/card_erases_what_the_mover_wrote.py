"""Ann moves a clause and writes in it, while Ben changes another word where it was. Use this erases her "not"; in Chinese it undoes her figure in another sentence.

The card's only other choices drop Ben's change or have it typed again. No mark is left.

Promises: 61, 60 (GUIDE: Use this "keeps what the mover has written in it since").
Right result: the clause has both changes.
Cause: tideline-core dossier/merge/collision/moved_lines/merging.rs:143-153 ends a "word" only at a space that the source and the copy share, and :198-209
replace all of the copy between two such spaces. That takes in words which the mover put beside it, and the whole of a clause that is written without spaces.
CONTROL=1: Ann's "not" is further from Ben's word, and the Chinese has a space after its stop.
"""
from office import *
from texts import *
from clients import *
from drafting import *

# A clause, then Ann's change and Ben's, each as (before, old, new).
CASES = {
    "english": ("The deposit is refundable at the end of the term.", ("deposit is ", "", "not "), ("", "refundable", "repayable") if FAULT else ("", "term", "lease")),
    "chinese": ("租金为每月400元，应在14日内支付。" + ("" if FAULT else " ") + "押金为2000元。", ("押金为", "2000", "5000"), ("每月", "400", "900")),
}


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    for name, (moved, hers, his) in CASES.items():
        make(ann, name, [(CLAUSE, it) for it in (f"This is the {name} lease of the flat.", moved, "Signed.")])
        meet(ann, ben)
        move_up(ann, name, moved)
        retype(ann, name, *hers)
        retype(ben, name, *his)
        meet(ann, ben)
        [card] = cards(ben, name)
        use_wording_of(ben, card, ben)
        meet(ann, ben)
        line = ann.cat(name).split("\n")[0]
        assert his[2] in line, line
        if hers[2] not in line and not cards(ann, name):
            yield f"the choice erased Ann's {hers[2]!r}, and the clause reads {line!r}, unmarked"


tell(story)
