"""Colleagues in two offices that both use 192.168.1.x never connect, though both are at the relay, if a neighbour of each runs Tideline at the other's private address.

Ann is .2 in her office, and Ben is .3 in his. Al is .3 in hers and Bea is .2 in his, and neither has anything to do with the dossier.
Each dial goes to all known addresses at once. The neighbour answers first, with the wrong key, and that fails the whole dial.
Ann and Ben meet once, before they have each other's addresses, and never again. With CONTROL=1 the neighbours have other addresses.

Promise: 40 (laptops find each other through routers).
Right result: they connect through the relay, and an edit arrives within ten seconds.
Cause: net endpoint.rs:294 makes one handshake by all routes, so whoever answers first decides it (:367). Nothing tries again by the hub
alone, or drops an address at which another key has answered. iroh also remembers that address for later dials.
Needs: root, unshare, nsenter, ip, nft
Fails with: both are at the relay, they have
Known issue: Networks
"""
from wires import *
from office import *


def office_network(*laptops_and_hosts):
    (one, _), (other, _) = laptops_and_hosts
    one.machine.do(f"ip link add name office type veth peer name office netns {other.machine.holder.pid}")
    for laptop, host in laptops_and_hosts:
        laptop.machine.do(f"ip address add 192.168.1.{host}/24 dev office", "ip link set dev office up")


def story():
    hub = HubMachine().up()
    ann, ben, al, bea = map(Laptop, ["Ann", "Ben", "Al", "Bea"])
    office_network((ann, 2), (al, 3 if FAULT else 13))
    office_network((ben, 3), (bea, 2 if FAULT else 12))
    for laptop, other in [(ann, ben), (ben, ann)]:
        laptop.machine.drop(f"ip saddr {other.machine.ip}")
        laptop.machine.shape(50, 50, 30)
    share(ann, ben, hubs=[hub])
    for laptop in (al, bea, ann, ben):
        laptop.up()
    assert until(ben.partners) and delay(ann, ben, "Monday. ", 10)
    time.sleep(7)

    ann.stop()
    ben.stop()
    ann.up()
    ben.up()
    time.sleep(5)
    took = delay(ann, ben, "Tuesday. ", 20)
    met = until(ben.partners, 40)
    ben.show("status", "d")
    if not met or took is None or took > 10:
        yield f"both are at the relay, they have {'met' if met else 'not met in a minute'}, and an edit took {took or 'over 20'} s"


tell(story)
