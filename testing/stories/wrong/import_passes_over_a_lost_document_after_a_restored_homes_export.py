"""Ann's disk dies, and her stick has the only copy of a new document. She restores an older home, and the nightly export runs. It
leaves that file alone, but marks it as a deleted document's. When she imports the stick to get her work back, she is told that all
its files "needed no change", and the document is not in the dossier.

Promises: 26, 29, 67.
Right result: the import brings the document in, or fails as it does before that export. Or else the export is refused.
Cause: cli folders/export.rs guards only the files of documents that this copy has. `write_folder` then replaces the folder's version, and
keeps the other files' hashes with no basis, so that an import passes over them.
"""
from office import *
from disks import back_up, offline_founder, restore


def story():
    ann, stick = offline_founder("Ann"), PLACE / "stick"
    backup = back_up(ann)
    ann.put("interview", "A week's work in the field.\n")
    ann.ask("export", "d", stick)
    restore(ann, backup)
    if FAULT:
        ann.show("export", "d", stick)

    done = ann.show("import", "d", stick)
    assert (stick / "interview.md").exists()
    if done.returncode == 0 and not ann.cat("interview") and "interview" not in done.stdout + done.stderr:
        yield f"the import says {done.stdout.strip()!r}, and the document is not there"


tell(story)
