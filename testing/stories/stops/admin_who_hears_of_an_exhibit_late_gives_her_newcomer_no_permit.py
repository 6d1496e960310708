"""Ben leaves the dossier's first exhibit at the hub, and goes away. Ann, who is offline, lets Nina in, and then starts her peer. That collects
Ben's edit, and leaves Nina her first copy, but gives her no permit for the file. Nina is told that no sound copy is waiting, and to wait for
Ben's laptop, although the file is at the hub and Ann is online.

Promises: LOCKERS.md, a permit from the admin "is how a newcomer gets files whose poster is asleep". CHANGELOG.md: "two laptops need never be on together".
Right result: Nina fetches the file, as she does if Ann had heard of it before the grant.
Cause: tideline-node `tell_lockers_soon` notes a call only if the dossier has exhibits at the moment of the grant. Nothing does when one arrives later.

Fails with: Nina cannot fetch a file that waits at the hub
Known issue: A newcomer and the first exhibits
"""
from collections.abc import Iterator

from office import *
from hubs import Hub, office, status_says_left, visit


def story() -> Iterator[str]:
    ann, ben = office([Hub()], "Ben")
    deed, fetched = PLACE / "deed.txt", PLACE / "fetched.txt"
    deed.write_text(prose(0.01))
    ben.ask("attach", "d", deed)
    assert ben.ask("sync", "d")["exhibits"]["is_done"]
    if not FAULT:
        visit(ann)
    nina = Peer("Nina")
    ticket = ann.grant(nina)
    ann.up()
    assert until(lambda: deed.name in ann.run("exhibits", "d").stdout and status_says_left(ann), 60)
    nina.ask("join", ticket)
    if not until(lambda: nina.show("fetch", "d", deed.name, fetched).returncode == 0, 20):
        yield "Nina cannot fetch a file that waits at the hub, though the admin who let her in is online"
    else:
        assert fetched.read_text() == deed.read_text()


tell(story)
