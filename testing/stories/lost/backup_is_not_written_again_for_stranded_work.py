"""The first thing that Ann saves after a backup is spoilt, and strands the statement that she wrote next. She accepts the loss, and backs up.
What counts is the same as at the last backup, so nothing is written, and that is called complete. The disk dies, and the statement is gone.

Right: a backup leaves out stranded work only "until the damage is mended or accepted". With CONTROL=1 one sound edit precedes the spoilt one.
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
    if not FAULT:
        ann.type("A title.", "title")
    ann.type("A note.", "note")
    ann.type("The witness saw the sale.", "statement")
    ruin(ann, 1)
    ann.show("accept-loss", dossier, "--yes")
    assert "The witness saw" in ann.run("excluded", dossier).stdout, "nothing was stranded"
    if ann.show("backup", "now").returncode:
        return
    if "The witness saw" not in restored_laptop().show("excluded", dossier).stdout:
        yield "the backup was called complete, but the stranded statement is not in it"


tell(story)
