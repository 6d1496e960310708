"""Ann's disk loses the whole file of a dossier, with an edit that came after her last backup. The next backup passes over that dossier, since it
has no operations, and is called complete. It also takes the dossier off the backup's list, and no longer reads its files back. When one of
those then goes missing, a restore brings back nothing of the dossier, and does not name it.

Right: "an attempt fails if a dossier is damaged", and "a restore names each dossier whose file is missing".
With CONTROL=1 the disk loses only that edit.
"""

from collections.abc import Iterator

from disks import log_of, offline_founder, spoil, written_by
from office import FAULT, PLACE, tell
from upkeep import begin_backups, restored_laptop


def story() -> Iterator[str]:
    ann = offline_founder("Ann")
    assert begin_backups(ann).returncode == 0
    latest = written_by(ann, lambda: ann.type("New work. "))
    log_of(ann).unlink() if FAULT else spoil(ann, latest)
    assert "damaged" in ann.show("verify", "d").stderr
    if ann.show("backup", "now").returncode == 0:
        yield "the backup is called complete"
    for file in PLACE.glob("stick/*/*.backup"):
        file.unlink()
    if not any('"d"' in it for it in restored_laptop().ask("backup")["missing"]):
        yield "a restore does not name the dossier that it lacks"


tell(story)
