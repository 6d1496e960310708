"""Ann exports one dossier to her work folder, empties that with `rm *`, and exports another dossier there. She writes a new
`notes.md`, a name that the first dossier also had. Under --json the import exits 0 without saving it. When she changes the exported
`story.md`, whose name the first also had, the whole import is refused. No file of the first dossier is left, and b38d5bc3 saves both.

Promises: 26, 67.
Cause: `rm *` leaves `.tideline-version`, and `export` keeps the other dossier's entries there though their files are gone or
overwritten. cli folders/import.rs `leave_out_files_of` then judges by name alone.
Right result: an export forgets another dossier's files that are absent or that it replaces, and both files are saved.
"""
from office import *


def story():
    ann, folder = Peer("Ann"), PLACE / "work"
    for dossier in "earlier", "d":
        ann.ask("new", dossier)
        ann.put("story", f"The story of {dossier}.\n", dossier)
    ann.put("notes", "Old notes.\n", "earlier")
    if FAULT:
        ann.ask("export", "earlier", folder)
        for file in folder.glob("*.md"):
            file.unlink()
    ann.ask("export", "d", folder)

    (folder / "notes.md").write_text("The source is the clerk.\n")
    done = ann.show("--json", "import", "d", folder)
    if "clerk" not in ann.cat("notes"):
        yield f"a new file was not saved, with status {done.returncode}"
    (folder / "story.md").write_text("The story of d.\nWe file on Monday.\n")
    done = ann.show("import", "d", folder)
    if "Monday" not in ann.cat():
        yield f"a change to an exported file was not saved, with status {done.returncode}"


tell(story)
