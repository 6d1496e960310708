"""Ben returns. His hub says that a removal is waiting, and then stalls. A colleague is online with work that he lacks, and he took none of it
for half a minute. She is in fact the one removed, so she must get none of his. With CONTROL=1 the hub does not stall.

Promises: 118 (on a new network, hubs are asked for removals before anyone is served), and the ten seconds.
Right result: Ben has what Mal holds within ten seconds, and sends her nothing while the hub has yet to say who was removed.
Cause: the gate held back whole sessions. Behind a gate that stays shut they now begin, and only ask.
"""
from office import *
from hubs import *


def story():
    hub = Hub()
    ann, ben, mal = office([hub], "Ben", "Mal")
    ben.type("SECRET ")
    mal.type("NEWS ")
    mal.up("--manual")
    # Her own gate opens now, for a minute.
    ann.ask("sync", "d", "--with", mal.address)
    ann.ask("revoke", "d", mal.key)
    assert sync_says_left(ann)
    if FAULT:
        hub.stall_mailboxes()
    ben.up()
    calling = subprocess.Popen(mal.command("sync", "d", "--with", ben.address), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    CLEANUP.append(calling.kill)
    if FAULT and not until(lambda: "NEWS" in ben.cat(), 10):
        yield "a slow hub keeps a colleague's work from Ben"
    time.sleep(2)
    if "SECRET" in mal.cat():
        yield "Mal reads Ben's text"
    hub.resume_mailboxes()
    assert until(lambda: mal.key in ben.ask("members", "d")["removed"], 30), "Ben did not hear the hub"
    ann.up()
    assert until(lambda: "SECRET" in ann.cat(), 30), "Ben's work did not leave once the hub was heard"


tell(story)
