"""Ann moves the line for cement up in her exported file. Ben has made its price 900, and she has his edit. After her import, gravel costs 600900, and cement keeps its old price with no mark.

The one card is on gravel. Ben's wording there gives cement a second line, so the list has it at both prices, unmarked.

Promises: 61 (a moved clause has one mark, and one choice carries the colleague's words), 67.
Right result: cement is marked in its new place, and one choice makes it 900.
Cause: tideline-core dossier/merge/collision/moved_lines/noting.rs `lines_cut_by` judges her cut by the present text, in which Ben's digits
still stand in that line. So it is no whole line, and no move is noted.
CONTROL=1: Ben's edit reaches her just after the import, and not just before.
"""
from office import *
from texts import *

SAND, GRAVEL, CEMENT, LIME = "- sand: 400\n", "- gravel: 600\n", "- cement: 700\n", "- lime: 300\n"


def story():
    ann, ben = team(SAND + GRAVEL + CEMENT + LIME, "Ben")
    ann.ask("export", "d", PLACE / "work")
    (PLACE / "work/story.md").write_text(CEMENT + SAND + GRAVEL + LIME)
    change(ben, "700", "900")
    if FAULT:
        hear(ann, ben)
    ann.show("import", "d", PLACE / "work")
    hear(ann, ben)
    choose(ann, "cement: 900")
    if ann.cat().count("cement") > 1 and not marks(ann):
        yield f"cement is listed twice, unmarked: {ann.cat()!r}"


tell(story)
