"""The first block of Ann's only copy of a dossier is spoilt, so all its work is stranded. She accepts the loss, and `excluded` offers that work.
Her backup is then called complete, though it has nothing new. The failing disk dies, and a restore lacks her statement, and names no lack.

Right: a backup leaves out stranded work only "until the damage is mended or accepted". So it has that work, or it fails.
With CONTROL=1 the spoilt block is a later one.
"""

from collections.abc import Iterator

from disks import offline_founder
from moves import ruin
from office import FAULT, tell
from upkeep import begin_backups, restored_laptop


def story() -> Iterator[str]:
    ann = offline_founder("Ann")
    dossier = ann.ask("status", "d")["dossier"]
    assert begin_backups(ann).returncode == 0
    ann.type("A title.", "title")
    ann.type("A note.", "note")
    ann.type("The witness saw the sale.", "statement")
    ruin(ann, -1 if FAULT else 1)
    ann.show("accept-loss", dossier, "--yes")
    assert "The witness saw" in ann.run("excluded", dossier).stdout, "nothing was stranded"
    if ann.show("backup", "now").returncode:
        return
    if "The witness saw" not in restored_laptop().show("excluded", dossier).stdout:
        yield "the backup was called complete, but the stranded statement is not in it"


tell(story)
