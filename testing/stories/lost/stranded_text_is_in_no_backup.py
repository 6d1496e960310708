"""After `accept-loss`, work that could still be restored was in no backup and no count, though `bundle write` and `verify` passed.

A spoilt block strands Ann's later statement and an exhibit. She accepts the loss and makes a backup. Then her disk dies.

Right result: the work is counted as waiting. A home with her key restores it from the backup, and so can a colleague who asks for her work.
"""
import shutil
from office import *
from clients import apart, ask
from disks import offline_founder, spoil, written_by
from moves import attach, fetch
from upkeep import nightly

STATEMENT = "The witness saw the sale."


def story():
    ann, ben = offline_founder("Ann"), Peer("Ben")
    ann.grant(ben)
    lost = written_by(ann, lambda: ann.type("A note.", "note"))
    ann.type(STATEMENT, "statement")
    deed = attach(ann, size=1000)
    spoil(ann, lost)
    ann.ask("accept-loss", "d", "--yes")
    if (waiting := ann.ask("status", "d", "--review")["review"]["excluded_passages"]) != 2:
        yield f"{waiting} passages are counted as waiting, and not the statement and the exhibit"
    file, has_passed, said = nightly(ann)
    assert has_passed, said

    ben.ask("bundle", "read", file)
    if ann.key not in ben.run("excluded", "d").stdout or STATEMENT not in ben.run("excluded", "d", "--by", ann.key).stdout:
        yield "a colleague who restores from the backup is not offered her statement"
    if ben.ask("excluded", "d").get("stranded"):
        yield "her work is offered as his own"

    ann.ask("move", "d", "--yes")
    if "stranded before the move" not in nightly(ann, "moved.bundle")[2]:
        yield "a backup of the dossier that she has moved to does not say that it lacks the work"

    for kept in (ann.home / "dossiers", *(it for it in ann.home.iterdir() if it.name in ("blobs", "exhibits", "records"))):
        shutil.rmtree(kept)
    ann.ask("bundle", "read", file)
    apart(ann)
    ask(ann, "restore", {"stranded": True})
    if ann.cat("statement") != STATEMENT or fetch(ann) != deed:
        yield "her own key does not get the statement and the exhibit back from the backup"
    if left := ask(ann, "excluded/waiting")["passages"]:
        yield f"{left} passages still wait once all are restored"


tell(story)
