"""Ann reorders the sections of her exported file, changing no word, while Ben raises the deposit. The card for his figure is in another section, which had the same sentence. Using it changes that one, and the deposit stays as it was.

The card quotes no heading, and no mark is left in either section.

Promises: 61, 67; CHANGELOG: moving lines in a file "leaves colleagues' edits and comments on their lines".
Right result: his figure is offered under The deposit.
Cause (likely): no move of whole lines is noted where his digits stand (tideline-core dossier/merge/collision/moved_lines/noting.rs `lines_cut_by`), and moves.rs
pairs single sentences by their text alone.
CONTROL=1: no other section has the deposit's figure.
"""
from office import *
from texts import *

SUMS = {"fee": 100 if FAULT else 110, "duty": 200, "premium": 100 if FAULT else 120, "grant": 212, "charge": 602, "deposit": 100}


def schedule(order):
    return "".join(f"## The {it}\n\nIt is {SUMS[it]} pounds.\nIt is due in advance.\n\n" for it in order)


def story():
    ann, ben = team(schedule(SUMS), "Ben")
    ann.ask("export", "d", PLACE / "work")
    (PLACE / "work/story.md").write_text(schedule(["duty", "premium", "fee", "deposit", "grant", "charge"]))
    change(ben, "100", "7777", after="deposit\n\nIt is ")
    hear(ann, ben)
    ann.show("import", "d", PLACE / "work")
    choose(ann, "It is 7777 pounds")
    heading = ann.cat().partition("It is 7777")[0].rpartition("## ")[2].splitlines()[0]
    if heading != "The deposit":
        yield f"Ben's figure for the deposit is under {heading!r}"


tell(story)
