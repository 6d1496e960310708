"""A laptop serves someone whose removal waits at a sound hub, if that removal is a senior's contest.

Junior Mal removes senior Ann, and Ben hears of it. Ann contests, which removes Mal for good, and her `sync` says that it is left at the hub.
Ben writes, and starts his peer. The hub, 200 ms away, answers that nothing urgent is waiting, so he serves Mal before he has read the mailbox.
With CONTROL=1 Ben has not visited the hub between the two removals.

Promise: 118 (on a new network, hubs are asked for removals before anyone is served), 11.
Right result: Mal does not get Ben's text, and Ann does.
Cause: mailbox visit.rs:205-207 names only the present members as those whose posts raise the visitor's alarm (hub mailbox/alarms.rs:26-30).
Someone who can still contest or vote is not among them, so the alarm stays as saved, and node mail/gate.rs:163 takes the hub for heard.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben, mal = map(Laptop, ["Ann", "Ben", "Mal"])
    share(ann, ben, mal, hubs=[hub])
    ann.grant(mal, "admin")
    for peer in ann, mal, ben:
        peer.ask("sync", "d")
    ben.up()
    mal.up()
    ben.ask("sync", "d", "--with", mal.address)
    time.sleep(2)
    ben.stop()
    mal.stop()

    mal.ask("revoke", "d", ann.key)
    mal.ask("sync", "d")
    if FAULT:
        ben.ask("sync", "d")
    ann.ask("sync", "d")
    ann.ask("contest", "d")
    assert ann.ask("members", "d")["removed"][mal.key] == "final"
    assert "and left your work there" in ann.show("sync", "d").stdout
    ben.type("Secret. ")

    # Mal keeps away from the hub, and so has not heard.
    hub.machine.drop(f"ip saddr {mal.machine.ip}")
    ann.machine.drop(f"ip saddr {mal.machine.ip}")
    hub.machine.shape(100, 100, 200)
    mal.up("--manual")
    mal.cat()
    time.sleep(2)
    ben.up()
    if has_leaked(ann, ben, mal):
        yield "Ben's peer gave Mal his new text, though Ann's contest was waiting at a hub that answered at once"


tell(story)
