"""Bob's first copy breaks off, and he runs `accept-loss --half-copy` so as to work. His nightly backup then says "It holds the whole history",
and both of its commands exit 0, though it lacks the rest of the dossier.

Promises: 27 (a bundle is the whole history), 76, 92.
Right result: the bundle does not pass for the whole history.
Cause: tideline history/bundle.rs:42-52 takes an accepted half copy for complete, with nothing given up.
"""
from office import *
from disks import *
from upkeep import nightly


def story():
    ann, bob, archivist = offline_founder("Ann"), Peer("Bob"), Peer("Archivist")
    ann.grant(bob)
    ann.put("report", prose(6))
    ann.up("--manual")

    def little_room():
        signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, 2 << 20))

    bob.show("join", ann.ask("ticket", "d")["ticket"], preexec_fn=little_room if FAULT else None)
    ann.stop()
    if FAULT:
        assert bob.show("accept-loss", "d", "--half-copy", "--yes").returncode == 0
    file, has_succeeded, said = nightly(bob)
    archivist.show("bundle", "read", file)
    has, written = len(archivist.cat("report")), len(ann.cat("report"))
    if has_succeeded and "holds the whole history" in said and has < written:
        yield f"a backup that 'holds the whole history' has {has} of the report's {written} letters"

    ann.up("--manual")
    bob.ask("sync", "d", "--with", ann.address)
    if not nightly(bob, "later.bundle")[1]:
        yield "the backup still fails when the rest has come"


tell(story)
