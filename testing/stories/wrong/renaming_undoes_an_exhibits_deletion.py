"""An exhibit that Ann deletes is back on everyone's list if Ben renames it meanwhile. Where her deletion holds, his new name is lost.

Which of the two happens goes by the ids, so the story has twelve exhibits. Nothing says that the two edits met.

Promises: 72 (exhibits can be renamed and deleted), 1 and 2 (only the rule may take an edit's effect away).
Right result: as for a document, each is deleted and has its new name.
Cause: tideline exhibits/changes.rs:68-69 signs the name and the deletion together, and tideline-core dossier/exhibits.rs:38 takes both from
the one setting that is in force.
Fails with: of the 12 exhibits that Ann deleted are on the list again
"""
from office import *
from texts import *
from clients import *

NUMBERS = range(12)


def story():
    ann, ben = team("The claim is denied.", "Ben")
    apart(ann, ben)
    (PLACE / "file").write_text("privileged")
    for number in NUMBERS:
        ann.ask("attach", "d", PLACE / "file", "--name", f"scan {number}")
    hear(ben, ann)
    for number in NUMBERS:
        ben.ask("exhibits", "d", "--rename", f"scan {number}", f"Exhibit {number}")
    if not FAULT:
        hear(ann, ben)
    for exhibit in ask(ann, "exhibits")["exhibits"]:
        ann.ask("exhibits", "d", "--delete", exhibit["id"])
    meet(ann, ben)
    ann.show("exhibits", "d")
    exhibits = ask(ann, "exhibits")["exhibits"]
    assert len(exhibits) == len(NUMBERS)
    if back := [it for it in exhibits if not it["deleted"]]:
        yield f"{len(back)} of the 12 exhibits that Ann deleted are on the list again"
    if unnamed := [it for it in exhibits if it["name"].startswith("scan")]:
        yield f"{len(unnamed)} have lost the name that Ben gave them"


tell(story)
