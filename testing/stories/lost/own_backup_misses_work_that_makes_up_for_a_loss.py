"""Ann's disk loses her last edit. She accepts that, and makes another, so that the dossier has as many operations as at the last backup.
The next backup took it for unchanged, and called itself complete.

Promise: the manual, "It writes the whole history of each dossier that has changed".
Right: a restored laptop has the new edit.
"""
from office import *
from disks import offline_founder
from moves import ruin
from upkeep import begin_backups, restored_laptop

NEW = "The mayor signed. "


def story():
    ann = offline_founder("Ann")
    ann.type("A note. ")
    assert begin_backups(ann).returncode == 0
    if FAULT:
        ruin(ann)
        ann.ask("accept-loss", "d", "--yes")
    ann.type(NEW)
    ann.ask("backup", "now")
    if NEW not in restored_laptop().cat():
        yield "a backup that is called complete lacks her last edit"


tell(story)
