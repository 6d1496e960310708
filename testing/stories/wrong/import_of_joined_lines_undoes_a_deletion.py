"""In an exported file Ann joins two lines, puts the third above them with one word changed, and deletes the fourth. Meanwhile Ben
deletes "never" from the second. After her import "never" is back, and the only mark is on another sentence. Choosing Ben's
wording there leaves both "The board paid" and "the board never paid". b38d5bc3 keeps his deletion, and the choice is right.

Promises: 67, 61.
Cause (likely): content/diff pairs only the third line, so that it stays and the joined ones are typed again. Their new
sentence is then too unlike Ben's to be marked as moved.
Right result: his deletion stays, or the sentence is marked.
"""
from office import *
from texts import *

TEXT = """The court never sent the contract for 354 pounds.
The board never paid the fee for 931 pounds.
The permit never sold the council for 948 pounds.
The board never read the mayor for 465 pounds.
"""
JOINED = "The court never sent the contract for 354 pounds, and the board never paid the fee for 931 pounds.\n"
THIRD = "The permit never sold the council for 948 euros.\n"


def story():
    ann, ben = team(TEXT, "Ben")
    folder = PLACE / "folder"
    ann.ask("export", "d", folder)
    (folder / "story.md").write_text(THIRD + JOINED if FAULT else JOINED + THIRD)
    change(ben, "never ", "", after="The board ")
    hear(ann, ben)
    ann.show("import", "d", folder)
    print(repr(ann.cat()), len(marks(ann)), "marked")
    if any("board paid" in it["text"] for mark in marks(ann)[:1] for it in mark["wordings"]):
        choose(ann, "board paid")
    print(repr(ann.cat()))
    if "never paid" in ann.cat() and not marks(ann):
        yield "Ben's deletion is undone, even after his wording is chosen"


tell(story)
