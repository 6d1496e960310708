"""Ann exports to one folder each night. She moves the dossier and works on in the new one. Her home is then restored from before the move.
That night's `export --force` exits 0 and puts the old text over the only copy of all her later work.

Promise: 69, and CLI.md: "Even with --force, export overwrites no export that has work which this copy lacks".
Right: the export is refused, as it is when the dossier has not moved.
Cause: cli commands/folders/export.rs, `lacks_last_export`, reads only this dossier's entry in the record, though another's wrote the files last.
"""
from office import *
from disks import *


def story():
    ann, folder = offline_founder("Ann"), PLACE / "nightly"
    ann.ask("export", "d", folder)
    backup = back_up(ann)
    if FAULT:
        ann.ask("move", "d")
    ann.type("A month of work. ")
    ann.ask("export", "d", folder, "--force")
    assert "A month" in (folder / "story.md").read_text()

    restore(ann, backup)
    ann.show("export", "d", folder, "--force")
    if "A month" not in (folder / "story.md").read_text():
        yield "the export overwrote the only copy of the later work"


tell(story)
