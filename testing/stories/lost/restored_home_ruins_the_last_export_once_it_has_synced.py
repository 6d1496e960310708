"""Ann writes offline, and exports to a stick each night. Her disk dies, so the stick has the only copy of that work. She restores an
older home, which visits the hub. The next `export --force` then overwrites the stick's file with the older text, and says nothing.

Promises: 29, 69. CLI.md: "Even with `--force`, a damaged, half received or restored copy overwrites no export that has work which it lacks."
Right result: the export is refused, as it is before the visit. The folder's version names operations that this copy lacks.
Cause: tideline content/documents/folder.rs `export_folder` doubts a restored copy only while it must listen, and cli export.rs compares versions only then.
"""
from office import *
from disks import back_up, restore
from hubs import Hub, office


def story():
    ann, _ = office([Hub()], "Ben")
    backup, stick = back_up(ann), PLACE / "stick"
    ann.type("A week's work in the field. ")
    ann.ask("export", "d", stick)
    restore(ann, backup)
    if FAULT:
        ann.ask("sync", "d")

    done = ann.show("export", "d", stick, "--force")
    assert ann.cat() == "start"
    if "A week's work" not in (stick / "story.md").read_text():
        yield f"the restored home's export overwrote the only copy of a week's work, and exited {done.returncode}"


tell(story)
