"""Ann's disk loses her removal of Mal, and she accepts the loss. Its proof reaches Cat, another admin, who repeats it as `status` says. Backups
must wait until then, and no longer. With CONTROL=1 Ann repeats it too.

Promise: the step that the alert offers settles a removal of which only word has come.
Right result: backups pass, since nothing more can come.
"""
import json
import re

from office import *
from acts import board
from disks import meet, spoil, written_by
from upkeep import nightly


def story():
    ann, cat, mal = board("Ann Cat", editors="Mal")
    spoil(ann, written_by(ann, lambda: ann.ask("revoke", "d", mal.key)), keeps_proofs=True)
    ann.ask("accept-loss", "d")
    given_up = ann.ask("why", "d", json.loads(ann.run("log", "d").stdout.splitlines()[-1])["id"])
    assert re.search("0515[0-9a-f]{64}00$", given_up["note"]), "nobody could check what Ann's peer has signed"
    meet(ann, cat)
    if nightly(cat, "early.bundle")[1]:
        yield "Cat's backups pass, though she has only word of the removal"
    for admin in [cat] if FAULT else [cat, ann]:
        admin.ask("revoke", "d", mal.key)
    assert meet(ann, cat).returncode == 0
    if not nightly(cat)[1]:
        yield "Cat's backups fail, though she has repeated the removal and holds all that anyone does"


tell(story)
