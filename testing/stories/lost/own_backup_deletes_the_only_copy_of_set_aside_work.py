"""Dee is removed while she writes 4 MB, which Ann's laptop sets aside and backs up. Ann's disk loses that file, and she accepts the loss.
The next backup deleted the only file that still held the report.

Promise: the manual, "A file is deleted only when this laptop has written one that holds all of it."
Right: a restored laptop has the report among its excluded work.
"""
from office import *
from disks import *
from upkeep import begin_backups, restored_laptop


def story():
    ann, dee = offline_founder("Ann"), Peer("Dee")
    admit(ann, dee)
    dee.put("report", prose(4))
    ann.ask("revoke", "d", dee.key)
    carry(dee, ann)
    ann.up()
    assert until(lambda: ann.ask("status", "d")["set_aside"], 60)
    ann.stop()
    assert begin_backups(ann).returncode == 0
    if FAULT:
        for file in ann.home.glob("dossiers/*-set-aside*"):
            file.unlink()
        ann.ask("accept-loss", "d", "--yes")
    ann.ask("backup", "now")
    if "report" not in restored_laptop().run("excluded", "d").stdout:
        yield "the backup no longer holds the excluded report"


tell(story)
