"""With no hub, a path that drops large packets one way is closed both ways, and cannot be dialled again.

Ann's paste cannot reach Ben. Six seconds later their only connection is closed, and no handshake fits the path. So Ben's edits, which
the path carries and which used to arrive, stop too. With CONTROL=1 Ann pastes nothing.

Promise: 8 (two honest peers that stay connected converge), in the direction in which it can be kept.
Right result: Ben's edit reaches Ann.
Cause: net hubs/detours.rs, `give_up` closes a stuck connection even if there is no other route to its peer.

Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *


def story():
    ann, ben = Laptop("Ann"), Laptop("Ben")
    share(ann, ben)
    ann.up()
    ben.up()
    ben.ask("sync", "d", "--with", ann.address)
    time.sleep(2)

    ben.machine.drop("meta length > 1100")
    if FAULT:
        ann.type(prose(0.005))
    time.sleep(12)
    if not delay(ben, ann, "Reply. ", 20):
        yield "Ben's edit has not reached Ann in 20 s, in the direction that loses nothing"


tell(story)
