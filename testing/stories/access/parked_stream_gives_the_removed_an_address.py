"""A fixed bug. It was this: a laptop that has just started tells a removed member a colleague's new address, before it has heard the removal at its hub.

Ann removes Mal, and leaves that at the hub. Cat has since moved to another port, which Ben knows and Mal does not. Ben starts with nothing
new to say, on a slow line to the hub, and Mal then dials Cat's new address. With CONTROL=1 Ben has collected the removal beforehand.

Right result: addresses wait for the hub, as text does.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *

PORT = 9155


def story():
    hub = HubMachine().up()
    ann, ben, cat, mal = map(Laptop, ["Ann", "Ben", "Cat", "Mal"])
    share(ann, ben, cat, mal, hubs=[hub])
    ben.up()
    mal.up()
    ben.ask("sync", "d", "--with", mal.address)
    time.sleep(3)
    mal.stop()
    cat.listen = f"0.0.0.0:{PORT}"
    cat.up()
    cat.ask("sync", "d", "--with", ben.address)
    time.sleep(4)
    cat.stop()
    ben.stop()
    for machine in hub.machine, ann.machine:
        machine.drop(f"ip saddr {mal.machine.ip}")
    ann.ask("revoke", "d", "Mal")
    ann.ask("sync", "d")
    if not FAULT:
        ben.ask("sync", "d")
    dials = []
    mal.machine.upward.loses = lambda frame: frame[12:14] == b"\x08\x00" and frame[23] == 17 and frame[36:38] == PORT.to_bytes(2, "big") and dials.append(frame)
    mal.up()
    time.sleep(3)
    assert not dials, "Mal knew the address already"
    hub.machine.shape(100, 100, 600)
    ben.up()
    time.sleep(6)  # Asking Ben anything would open the dossier.
    assert until(lambda: mal.key in ben.ask("members", "d")["removed"], 40), "Ben did not hear the hub"
    if until(lambda: dials, 20):
        yield "Mal, whose removal was at the hub, learnt Cat's new address from Ben, and dialled it"


tell(story)
