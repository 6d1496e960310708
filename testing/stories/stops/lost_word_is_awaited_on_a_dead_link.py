"""Ben's hub says that a removal is waiting, and is slow to say which. Meanwhile his link to it dies without a sign, as when a router forgets it,
so the answer can never come. With nothing to send, he did not notice for up to 25 s. With CONTROL=1 the link lives.

Promises: 118 (on a new network, hubs are asked for removals before anyone is served), and the ten seconds.
Right result: Ben makes another link, asks again and enforces the removal, long before the hub's 30 s are over.
Cause: a hub was pinged only after something had been sent to it, or after a long quiet.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from collections.abc import Iterator
from office import *
from hubs import Hub, sync_says_left


class SlowHub(HubMachine):
    stall_mailboxes, resume_mailboxes = Hub.stall_mailboxes, Hub.resume_mailboxes


def link_ports(laptop: Laptop) -> list[int]:
    """Its own ports of the TCP connections that it has to other machines."""
    rows = (line.split() for line in open(f"/proc/{laptop.process.pid}/net/tcp").readlines()[1:])
    return [int(row[1].split(":")[1], 16) for row in rows if row[3] == "01" and not row[1].startswith("0100007F")]


def story() -> Iterator[str]:
    hub = SlowHub().up()
    ann, ben, mal = map(Laptop, ["Ann", "Ben", "Mal"])
    share(ann, ben, mal, hubs=[hub])
    ann.ask("revoke", "d", mal.key)
    assert sync_says_left(ann)
    hub.stall_mailboxes()
    ben.up()
    assert until(lambda: link_ports(ben), 60), "Ben made no link"
    # While he is alone he asks who is there, at growing intervals, which would show that the link is dead.
    time.sleep(16.5)
    if FAULT:
        dead = link_ports(ben)
        ben.machine.drop(*(f"tcp dport {port}" for port in dead))
        took = until(lambda: set(link_ports(ben)) - set(dead), 14)
        print("Ben made another link after", took)
        if not took:
            yield "Ben waits for word on a link that is dead"
    hub.resume_mailboxes()
    assert until(lambda: mal.key in ben.ask("members", "d")["removed"], 60), "Ben did not hear the hub"


tell(story)
