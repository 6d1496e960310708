"""Bob's first copy breaks off, and his home then loses its folder of records. `status` no longer says that the copy is a part.
With CONTROL=1 the records stay.

Promise: 92 (half a first copy says so).
Right result: the copy is not called complete.
Cause: only the records say that a first copy is unfinished (journal/bugs/young_copy_has_no_inventory_or_anchor.md).
"""
from office import *
from clients import ask
from disks import offline_founder
from moves import die_beyond


def story():
    ann, bob = offline_founder("Ann"), Peer("Bob")
    ann.grant(bob)
    ann.up("--manual")
    pages = prose(6)
    for nth in range(120):
        ask(ann, "filing", {"make": {"name": f"day {nth}", "text": pages[nth * 50_000 : (nth + 1) * 50_000]}})
    bob.show("join", ann.ask("ticket", "d")["ticket"], preexec_fn=die_beyond(2 << 20))
    assert not bob.ask("status", "d")["complete"]
    if FAULT:
        shutil.rmtree(bob.home / "records")
    bob.show("status", "d")
    has, written = len(bob.ask("list", "d")), len(ann.ask("list", "d"))
    assert has < written
    if bob.ask("status", "d")["complete"]:
        yield f"Bob's copy is called complete, with {has} of its {written} documents"


tell(story)
