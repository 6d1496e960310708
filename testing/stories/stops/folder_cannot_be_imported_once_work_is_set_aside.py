"""An exported folder can never be imported again once some work that it was exported beside has been excluded and set aside.

Ben exports, and edits one file. Meanwhile Dee is removed, and her large archive, in another document, is set aside. Ben's import is refused, on the very
laptop that exported the folder, as being "of a version that this computer does not hold". No sync cures that, and the other hint undoes colleagues' edits.

Promises: 67 (importing brings what you changed, and colleagues' edits stay), 26.
Right result: Ben's change comes in and Ann's stays, as when the archive is small.
Cause: tideline-api content/documents/basis.rs:54-57 and :127 seek the folder's tips only in the loaded graph, which lacks what is set aside.
Fails with: Ben cannot import the folder that he exported, and the story reads
"""
from office import *
from texts import *


def story():
    ann, ben, dee = team("The claim is denied.\nCosts are reserved.\n", "Ben", "Dee")
    dee.put("archive", prose(8 if FAULT else 0.01))
    hear(ben, dee)
    folder = PLACE / "folder"
    ben.ask("export", "d", folder)
    (folder / "story.md").write_text("The claim is admitted.\nCosts are reserved.\n")
    ann.ask("revoke", "d", dee.key)
    change(ann, "reserved", "awarded")
    meet(ben, ann)
    print("set aside:", ben.ask("status", "d")["set_aside"])
    ben.show("import", "d", folder)
    if ben.cat() != "The claim is admitted.\nCosts are awarded.\n":
        yield f"Ben cannot import the folder that he exported, and the story reads {ben.cat()!r}"


tell(story)
