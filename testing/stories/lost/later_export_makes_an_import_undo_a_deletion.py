"""Ann exports, and moves a line in the file. Meanwhile Ben deletes that line's "not", and Ann exports the dossier to another
folder, say as a backup. Importing her file then brings the "not" back, with no mark, question or warning.
Without that second export, and on b38d5bc3 with it, the line is marked and Ben's wording is offered.

Promises: 67, 61.
Cause: `Comparison::passes_through` in content/documents/provenance.rs only adds sizes. A moved line is deleted and typed again
whole, so any deletion within it lies "on the way". The file is taken to have begun as the later export, and is signed as having seen Ben's edit.
Right result: Ben's deletion stays, or the line is marked, or the import asks.
"""
from office import *
from texts import *

LINES = ["The harbour board met in March.\n", "The auditors came in June.\n", "We file the story on Monday.\n", "The mayor did not take the money.\n"]


def story():
    ann, ben = team("".join(LINES), "Ben")
    folder = PLACE / "folder"
    ann.ask("export", "d", folder)
    (folder / "story.md").write_text("".join([LINES[3], *LINES[:3]]))
    change(ben, "not ", "")
    hear(ann, ben)
    if FAULT:
        ann.ask("export", "d", PLACE / "backup")

    done = ann.show("import", "d", folder)
    hear(ben, ann)
    print(repr(ben.cat()), len(marks(ben)), "marked")
    if "did not take" in ben.cat() and not marks(ben) and not done.stderr:
        yield "Ben's deletion is undone, with no mark or warning"


tell(story)
