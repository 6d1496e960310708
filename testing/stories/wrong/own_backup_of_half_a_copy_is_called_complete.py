"""Bob's first copy breaks off, and he runs `accept-loss --half-copy` so as to work. His backup was called complete, though a laptop
that is restored from it gets only part of the dossier.

Promise: the manual. An attempt fails if a dossier "has not all arrived".
Right: it fails until the rest has come, and holds his own work all the same.
"""
from office import *
from disks import meet, offline_founder
from moves import die_beyond
from upkeep import begin_backups, restored_laptop


def story():
    ann, bob = offline_founder("Ann"), Peer("Bob")
    ann.grant(bob)
    ann.put("report", prose(6))
    ann.up("--manual")
    bob.show("join", ann.ask("ticket", "d")["ticket"], preexec_fn=die_beyond(2 << 20) if FAULT else None)
    ann.stop()
    if FAULT:
        bob.ask("accept-loss", "d", "--half-copy", "--yes")
    bob.type("The mayor signed. ")
    is_called_complete, new = begin_backups(bob).returncode == 0, restored_laptop()
    if is_called_complete and new.cat("report") != ann.cat("report"):
        yield "a backup that is called complete has only part of the report"
    if "The mayor signed. " not in new.cat():
        yield "it lacks his own work"

    meet(bob, ann)
    if bob.show("backup", "now").returncode != 0:
        yield "the backup still fails when the rest has come"


tell(story)
