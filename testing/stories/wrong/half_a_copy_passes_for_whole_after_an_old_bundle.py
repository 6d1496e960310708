"""Bob's first copy breaks off, and he runs `accept-loss --half-copy`. His nightly backup rightly fails. He then reads last month's
bundle, which adds nothing. The backup now passes as "the whole history", though it lacks as much of the report as before.

Promises: 27, 76, 92.
Cause: node dossier/open.rs `complete_by_bundle` calls `note_rest_of_copy` for a whole bundle of any age.
Right result: the backup fails until the rest has come.
"""
from office import *
from disks import *
from upkeep import nightly


def story():
    ann, bob, old = offline_founder("Ann"), Peer("Bob"), PLACE / "old.bundle"
    ann.grant(bob)
    ann.ask("bundle", "write", "d", old)
    ann.put("report", prose(6))
    ann.up("--manual")

    def little_room():
        signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, 2 << 20))

    bob.run("join", ann.ask("ticket", "d")["ticket"], preexec_fn=little_room)
    ann.stop()
    assert bob.run("accept-loss", "d", "--half-copy", "--yes").returncode == 0
    if FAULT:
        bob.show("bundle", "read", old)
    _, has_succeeded, said = nightly(bob)
    has, written = len(bob.cat("report")), len(ann.cat("report"))
    if has_succeeded and "holds the whole history" in said and has < written:
        yield f"a backup that 'holds the whole history' has {has} of the report's {written} letters"


tell(story)
