"""Ann exports a dossier to a folder, and a private one to a folder inside that. She changes a file of the first and imports it. The private documents are saved there too, for good, and reach Ben. No command warns.

Promises: 67 (only what you changed), 14; CHANGELOG: an import "brings in no other dossier's files".
Right result: the inner folder, whose record names another dossier, is left out; or its export, or the import, is refused.
Cause: cli commands/folders/import.rs:44-48 looks for other dossiers only in the outer folder's record. sources.rs `files_in` walks into the inner one, and passes over its .tideline-version.
CONTROL=1: both dossiers are exported to the same folder.
"""
from office import *
from texts import *


def story():
    ann, ben = team("The rent is 400 pounds.\n", "Ben")
    ann.ask("new", "private")
    ann.put("informant", "Our informant is the harbour master.\n", dossier="private")
    folder = PLACE / "work"
    ann.ask("export", "d", folder)
    ann.show("export", "private", folder / "private" if FAULT else folder)
    (folder / "story.md").write_text("The rent is 900 pounds.\n")
    ann.show("import", "d", folder)
    hear(ben, ann)
    for name in (it["name"] for it in ben.ask("list", "d")):
        if "harbour master" in ben.cat(name):
            yield f"Ben reads the private dossier in {name!r}: {ben.cat(name)!r}"


tell(story)
