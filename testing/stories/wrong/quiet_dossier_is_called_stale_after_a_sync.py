"""Nobody has written in a dossier for three days. Ann syncs with the always-on reader, and both are done. The reader's nightly backup then says
that it "has synced with no colleague or hub for 3 days", and gives `stale` to the script that watches it.

Right: a copy that has just synced is not called stale. With CONTROL=1 Ann has written a word, so the sync has something to bring.
"""

from collections.abc import Iterator

from disks import admit, offline_founder
from hubs import days_pass
from office import FAULT, PLACE, Peer, tell


def story() -> Iterator[str]:
    ann, reader = offline_founder("Ann"), Peer("Reader")
    admit(ann, reader, role="reader")
    for days in 0, 3:
        days_pass(days)
        if not FAULT:
            ann.type("News. ")
        reader.up("--manual")
        assert ann.show("sync", "d", "--with", reader.address).returncode == 0
        reader.stop()
    if stale := reader.ask("bundle", "write", "d", PLACE / "nightly.bundle").get("stale"):
        yield f"just after a sync, the reader says: {stale}"


tell(story)
