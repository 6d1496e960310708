"""Ann removes Mal, and Ben hears of it. Ben's home is restored from an earlier backup. A script of his then runs `--json sync --with` Mal,
who got what Ben had written since. With CONTROL=1 it leaves out `--json`.

Promises: 13, 29, 91.
Right result: Mal gets nothing new.
Cause: `--json` answered yes to every question, and so vouched for him (journal/restored-homes.md).
"""
from collections.abc import Iterator

from office import *
from disks import *


def story() -> Iterator[str]:
    ann, ben, mal = offline_founder("Ann"), Peer("Ben"), Peer("Mal")
    admit(ann, ben, mal)
    backup = back_up(ben)
    assert ann.ask("revoke", "d", mal.key)["removal"] == "final"
    carry(ann, ben)
    restore(ben, backup)
    ben.type("SECRET ")
    mal.up("--manual")
    ben.show(*["--json"] * FAULT, "sync", "d", "--with", mal.address)
    if "SECRET" in mal.cat():
        yield f"a script called Mal from a restored home, and he reads {mal.cat()!r}"


tell(story)
