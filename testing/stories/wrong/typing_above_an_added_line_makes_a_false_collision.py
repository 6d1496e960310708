"""Ann adds a line below the rent. Ben, who has that, makes the rent 900. Ann, who has that too, types " (a month)" at the rent's end. The rent is then marked as a collision.

Nobody worked apart. The card offers "400 pounds. (a month)" as Ann's wording, which she never had, and which would undo Ben's figure.
There was no mark before such typing was anchored beside the added line.

Promises: 34 and 60 (marks and their wordings).
Right result: no mark.
Cause: tideline-core dossier/merge/lines/plan.rs `beside_lines` gives her typing the added line's own anchor. What she had seen was recorded there, and not in the rent's sentence.
CONTROL=1: the line below was there from the start.
"""
from office import *
from texts import *

ADDED = "No pets are allowed.\n"


def story():
    ann, ben = team(f"Terms.\nThe rent is 400 pounds.\n{'' if FAULT else ADDED}Notice is in writing.\n", "Ben")
    if FAULT:
        change(ann, "", ADDED, after="pounds.\n")
    hear(ben, ann)
    change(ben, "400", "900")
    hear(ann, ben)
    change(ann, "", " (a month)", after="900 pounds.")
    if listed := marks(ann):
        yield f"taking turns has made a collision: {[it['text'] for it in listed[0]['wordings']]}"


tell(story)
