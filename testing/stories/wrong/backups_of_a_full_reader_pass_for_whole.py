"""The always-on reader's disk is full, so it turns a colleague's report away. Its nightly backup goes to another disk, says "the whole
history", and passes `verify`. That is so whether the report waits at a hub, as `status` says, or was refused in a direct sync.

Promises: 27. The manual: "`verify` fails if the bundle says that it lacks work: the copy was damaged, half received or awaiting work".
Right result: the backup has the report, or one of its two commands fails.
Cause: tideline history/bundle.rs `Extent::of` never asks what waits at a hub. For a direct sync, node dossier/awaited.rs keeps what
was refused only in a record, which the full disk does not take, and so the running peer forgets it when the session ends.
"""
from office import *
from disks import admit, fill, offline_founder, peer_on_disk
from hubs import Hub, visit
from upkeep import nightly


def story():
    for route in ("hub", "direct"):
        ann = offline_founder(f"Ann-{route}", *(["--hub", Hub().address] if route == "hub" else []))
        shelf = peer_on_disk(f"Shelf-{route}", 32)
        admit(ann, shelf, role="reader")
        visit(ann, shelf)
        shelf.up()
        if FAULT:
            fill(shelf)
        ann.put("report", prose(0.5))
        if route == "hub":
            ann.ask("sync", "d")
            sync = shelf.show("sync", "d")
        else:
            sync = ann.show("sync", "d", "--with", shelf.address)
            assert until(lambda shelf=shelf: not shelf.ask("status", "d")["peers"])
        assert ("make room" in sync.stderr) == FAULT

        file, has_succeeded, _ = nightly(shelf, f"{route}.bundle")
        archivist = Peer(f"Archivist-{route}")
        archivist.ask("bundle", "read", file)
        assert FAULT or has_succeeded
        if has_succeeded and archivist.cat("report") != ann.cat("report"):
            yield f"the backup passes for whole without the report that its peer turned away ({route})"


tell(story)
