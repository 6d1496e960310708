"""Ben opens a dossier whose mailbox he has never read, and which holds many removals. The hub's queue of posts stands still, and his first
visit waits in it. He sent nothing for over half a minute, though the hub could have told him of every removal. With CONTROL=1 no queue stands still.

Promises: 118 (on a new network, hubs are asked for removals before anyone is served), and the ten seconds.
Right result: Cy gets Ben's work long before the hub's 30 s are over. Mal, whose removal is the last, gets none.
Cause: word was not asked for while a visit's request was waiting, and what did not fit one page concluded nothing.
"""
import subprocess
from collections.abc import Iterator
from office import *
from crowds import each
from hubs import *


def story() -> Iterator[str]:
    hub = Hub()
    ann, ben, cy, mal = map(Peer, ["Ann", "Ben", "Cy", "Mal"])
    leavers = each(lambda nth: Peer(f"leaver{nth}"), range(70), threads=4)
    ann.ask("new", "d", "--hub", hub.address)
    ann.type("start")
    ann.up("--manual")
    for member in ben, cy, mal, *leavers:
        ann.grant(member)
    ann.ask("bundle", "write", "d", PLACE / "first")
    for member in ben, cy, mal:
        member.ask("bundle", "read", PLACE / "first")
    ann.ask("sync", "d")
    for member in *leavers, mal:
        ann.ask("revoke", "d", member.key)
        ann.ask("sync", "d")
    ann.kill()
    visit(cy)
    ben.type("NEWS ")
    if FAULT:
        hub.stall_mailboxes(("writer",))
    ben.up()
    for caller in mal, cy:
        caller.up()
        calling = subprocess.Popen(caller.command("sync", "d", "--with", ben.address), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        CLEANUP.append(calling.kill)
    took = until(lambda: "NEWS" in cy.cat(), 25)
    print("Cy had Ben's work after", took)
    if not took:
        yield "Ben sends nothing while the hub's queue stands still"
    elif mal.key not in ben.ask("members", "d")["removed"] or "NEWS" in mal.cat():
        yield "Ben's gate opened before he had heard of Mal's removal"


tell(story)
