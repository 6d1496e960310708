"""A spoilt block strands Ann's lease and exhibit. `move` refuses the damaged copy, so she accepts the loss and moves. Nothing in the move or in
the new dossier says that they stayed behind: `excluded` and `restore --all` under the dossier's name find nothing, and its backups pass without them.

Promise: 30, 86 and 90. Work that missed a move is listed, and edits after a lost one can be restored.
Right: the move is refused, brings the work, or says that it stays behind. In the control she restores it first.
Cause: tideline moving/ never asks for the stranded blocks (content/stranded.rs).
"""
from office import *
from disks import *
from moves import attach


def story():
    ann = offline_founder("Ann")
    comma = written_by(ann, lambda: ann.type(","))
    ann.put("lease", "Rent is 900.")
    attach(ann)
    spoil(ann, comma)
    ann.ask("accept-loss", "d")
    assert "Rent is 900." in ann.run("excluded", "d").stdout
    if not FAULT:
        ann.ask("restore", "d", "--all")

    steps = [("move", "d", "--yes"), ("status", "d"), ("excluded", "d"), ("move", "d", "--copy-missed", "--yes"), ("restore", "d", "--all")]
    said = "".join(done.stdout + done.stderr for done in (ann.show(*it) for it in steps)).lower()
    if not ann.cat("lease") and not any(it in said for it in ("lease", "stranded", "cannot be applied")):
        yield "nothing says that the lease stayed behind"


tell(story)
