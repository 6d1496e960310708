"""Ben exports a folder while he holds a note of Dee's, edits another file in it, and hands the folder to Ann. She has removed Dee without ever
receiving that note, so it does not count. Her import is refused for lack of it. With CONTROL=1 she has received the excluded note.

Promise: 67 (importing brings what you changed, and colleagues' edits stay).
Right result: Ben's change comes in and Ann's stays.
Cause: tideline-api content/documents/basis.rs needs every operation that the folder was exported beside, whether it counts or not.
"""
from office import *
from texts import change, team
from disks import carry


def story():
    ann, ben, dee = team("The claim is denied.\nCosts are reserved.\n", "Ben", "Dee")
    dee.type("A note.", "note")
    carry(dee, ben)
    folder = PLACE / "folder"
    ben.ask("export", "d", folder)
    (folder / "story.md").write_text("The claim is admitted.\nCosts are reserved.\n")
    ann.ask("revoke", "d", dee.key)
    change(ann, "reserved", "awarded")
    if not FAULT:
        carry(ben, ann)
    ann.show("import", "d", folder)
    if ann.cat() != "The claim is admitted.\nCosts are awarded.\n":
        yield f"Ann cannot import Ben's folder for lack of excluded work, and the story reads {ann.cat()!r}"


tell(story)
