"""A spoilt block strands Ann's lease and exhibit. She accepts the loss, moves the dossier twice and backs it up. Then her disk dies.

The work was only in a bundle of the first dossier, which nothing wrote. With CONTROL=1 she restores it before she moves.

Right result: what `bundle write` wrote brings both back.
"""
import shutil
from office import *
from disks import offline_founder, spoil, written_by
from moves import attach, fetch
from upkeep import nightly


def story():
    ann = offline_founder("Ann")
    comma = written_by(ann, lambda: ann.type(","))
    ann.put("lease", "Rent is 900.")
    deed = attach(ann)
    spoil(ann, comma)
    ann.ask("accept-loss", "d")
    if not FAULT:
        ann.ask("restore", "d", "--all")
    for _ in range(2):
        ann.ask("move", "d")
    file, has_passed, said = nightly(ann)
    assert has_passed, said

    for kept in [it for it in ann.home.iterdir() if it.name in ("dossiers", "blobs", "records")]:
        shutil.rmtree(kept)
    for written in sorted(PLACE.glob(f"{file.name}*")):
        ann.ask("bundle", "read", written)
    ann.show("restore", "d", "--all")
    if ann.cat("lease") != "Rent is 900." or fetch(ann) != deed:
        yield "the lease and the exhibit are in no backup"


tell(story)
