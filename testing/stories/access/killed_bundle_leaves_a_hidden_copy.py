"""Ann's `bundle write` to a stick is killed part of the way through. The stick looks empty, and she hands it on. A hidden file on it has the
dossier's text in the clear. A limit on the size of files kills the command here, so that it always dies at the same byte.

Promises: 69 and 14. `bundle write` leaves a whole file or the old ones, and a stranger gets nothing.
Right result: a command that is killed leaves its whole file under the name asked for, or nothing.
Cause: cli files.rs gives the draft a name before it is whole, and only a later write to that folder sweeps it away.
"""
from office import *
from disks import offline_founder
from moves import attach, die_beyond


def story():
    ann, stranger, stick = offline_founder("Ann"), Peer("Stranger"), PLACE / "stick"
    ann.type("The source is the harbour master. ")
    attach(ann, size=4_000_000)
    stick.mkdir()
    writing = ann.show("bundle", "write", "d", stick / "d.bundle", preexec_fn=die_beyond(2_000_000) if FAULT else None)
    assert writing.returncode < 0 if FAULT else writing.returncode == 0
    for file in stick.glob(".*"):
        stranger.show("bundle", "read", file)
    if "harbour master" in stranger.cat():
        yield f"the stick keeps a hidden file, in which a stranger reads {stranger.cat()!r}"


tell(story)
