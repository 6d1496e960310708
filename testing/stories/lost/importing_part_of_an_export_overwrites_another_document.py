"""Importing one folder inside an export silently replaces the text of a document outside it.

Ann exports a dossier, changes Smith/notes.md, and imports only the folder Smith. The document "notes", which she never touched, now has
Smith's text, and "Smith/notes" lacks her change. The command says only "Saved 1 document". Only the history has the old text.

Promise: 67 (importing an exported folder brings only what you changed).
Right result: "notes" is unchanged. Her change reaches "Smith/notes", or the command fails and saves nothing.
Cause: cli commands/folders/import.rs:41 looks for .tideline-version only in the folder that is named, and not in those above it.
Fails with: notes', which she did not touch, now reads
"""
from office import *


def story():
    ann, folder = Peer("ann"), PLACE / "export"
    ann.ask("new", "d")
    ann.type("The plan for the whole case.\n", "notes")
    ann.type("Smith owes 500.\n", "Smith/notes")
    ann.ask("export", "d", folder)
    (folder / "Smith/notes.md").write_text("Smith owes 600.\n")
    done = ann.show("import", "d", folder / "Smith" if FAULT else folder)
    if ann.cat("notes") != "The plan for the whole case.\n":
        yield f"'notes', which she did not touch, now reads {ann.cat('notes')!r}"
    if done.returncode == 0 and ann.cat("Smith/notes") != "Smith owes 600.\n":
        yield "her change did not reach 'Smith/notes'"


tell(story)
