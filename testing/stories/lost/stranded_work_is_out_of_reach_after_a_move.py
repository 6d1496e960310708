"""A spoilt block strands Ann's lease and exhibit. She accepts the loss and moves the dossier twice. `restore --all` finds nothing.

Promise: 30 and 90. Edits after a lost one can be restored.
Right: both come into the newest dossier, once. In the control she restores them before she moves.
Cause: tideline content/excluded.rs read only the stranded blocks of the dossier that it was given.
"""
from office import *
from disks import *
from moves import attach
from upkeep import nightly


def story():
    ann = offline_founder("Ann")
    comma = written_by(ann, lambda: ann.type(","))
    ann.put("lease", "Rent is 900.")
    attach(ann)
    spoil(ann, comma)
    ann.ask("accept-loss", "d")
    if not FAULT:
        ann.ask("restore", "d", "--all")
    for _ in range(2):
        ann.ask("move", "d")

    if ("Rent is 900." in ann.show("excluded", "d").stdout) != bool(FAULT):
        yield "`excluded` is wrong about the lease"
    if ("1 exhibit" in ann.show("restore", "d", "--all").stdout) != bool(FAULT):
        yield "`restore` is wrong about the exhibit"
    if ann.cat("lease") != "Rent is 900." or ann.show("restore", "d", "--all").returncode == 0:
        yield "the lease is not restored just once"
    ann.ask("move", "d")
    if ann.show("restore", "d", "--all").returncode == 0:
        yield "the lease is restored again after another move"
    if not nightly(ann)[1]:
        yield "the new dossier cannot be backed up whole"


tell(story)
