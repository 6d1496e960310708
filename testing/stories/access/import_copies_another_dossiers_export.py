"""Ann exports two dossiers to one folder, changes a file of the first, and imports the folder into the first. Every document of the second is saved there too, for good, and reaches Ben, who is no member of the second. No command warns.

Promises: 67 (only what you changed), 14.
Right result: the other dossier's files stay out and her change is saved; or the second export, or the import, is refused.
Cause: cli commands/folders/export.rs `write_folder` keeps several dossiers in one record on purpose, but import.rs `merge_changes` looks only at this dossier's entry, so the files that the record lists for another pass for new ones.
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben = team("The rent is 400.", "Ben")
    ann.ask("new", "sources")
    ann.put("informant", "The source is Mr Gray.", dossier="sources")
    folder = PLACE / "work"
    assert ann.show("export", "d", folder).returncode == 0
    ann.show("export", "sources", folder if FAULT else PLACE / "elsewhere")
    (folder / "story.md").write_text("The rent is 900.")
    done = ann.show("import", "d", folder)
    hear(ben, ann)
    if "Gray" in ben.cat("informant"):
        yield f"Ben reads the other dossier's {ben.cat('informant')!r}; import exited {done.returncode} with the warning {done.stderr!r}"


tell(story)
