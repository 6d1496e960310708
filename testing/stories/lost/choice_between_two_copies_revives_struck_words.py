"""Ann and Ben import the same new clause while apart, so it comes twice. Ben strikes out "and all costs" in the second. The card offers one wording, and using it makes those words live again.

The card shows no striking, and no mark is left. A document that was made twice loses its striking in the same way.

Promises: 60 (a choice changes nothing else), 47; CLI: "one choice leaves it once".
Right result: the words stay struck out, or are marked.
Cause: tideline content/repeats.rs `readings` and `keep_one` compare and carry only the copies' characters, and delete the second copy with all its formats.
CONTROL=1: the words are deleted instead of struck out.
"""
import shutil

from office import *
from texts import *
from clients import *
from drafting import *

WORDS = " and all costs"


def story():
    ann, ben = team("The rent is 400 pounds.\nSigned.\n", "Ben")
    ann.ask("export", "d", PLACE / "hers")
    (PLACE / "hers/story.md").write_text(f"The rent is 400 pounds.\nThe tenant pays a penalty{WORDS}.\nSigned.\n")
    shutil.copytree(PLACE / "hers", PLACE / "his")
    ann.ask("import", "d", PLACE / "hers")
    ben.ask("import", "d", PLACE / "his")
    meet(ann, ben)
    apart(ann, ben)
    document, at = id_of(ben), ben.cat().rindex(WORDS)
    if FAULT:
        edit(ben, document, spans=[("strike", at + 1, at + 1 + len(WORDS), "1")])
    else:
        edit(ben, document, [(at, len(WORDS), "")])
    meet(ann, ben)
    [card] = cards(ann, "story")
    ann.ask("choose", "d", card["id"], len(card["wordings"]))
    [line] = [text for _, text in reading(ann, document) if "penalty" in text]
    if WORDS in line and "<strike>" not in line and not cards(ann, "story"):
        yield f"the words that Ben struck out are live again, unmarked: {line!r}"


tell(story)
