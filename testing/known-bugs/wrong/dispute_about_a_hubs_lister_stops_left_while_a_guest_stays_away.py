"""After a removal of the admin who listed a hub has fallen, no work is said to be left there while an invited member has yet to come.

Cause: `Listing::of` takes the latest revocation of the dispute for the listing, and a ticket from before that cannot show that it is known.
Fix: presume that someone who has no copy yet goes by her ticket, if every copy that is left for her holds the whole dispute.

Fails with: may not have heard of this hub
"""
from hubs import *
from office import *


def hand(source, *others):
    source.ask("bundle", "write", "d", PLACE / "stick")
    for other in others:
        other.ask("bundle", "read", PLACE / "stick")
    (PLACE / "stick").unlink()


def story():
    hub, ann, bob, dee = Hub(), Peer("Ann"), Peer("Bob"), Peer("Dee")
    ann.ask("new", "d")
    for admin in bob, dee:
        ann.ask("grant", "d", admin.key, "--role", "admin", "--yes")
    hand(ann, bob, dee)
    dee.ask("hubs", "d", "--add", hub.address)
    dee.ask("grant", "d", Peer("Eve").key, "--role", "editor")
    visit(dee)
    hand(dee, ann)
    ann.ask("revoke", "d", bob.key, "--yes")
    if FAULT:
        bob.ask("revoke", "d", dee.key, "--yes")
        hand(bob, ann)
    hand(ann, dee)
    visit(ann, dee, ann, dee)
    if "may not have heard of this hub" in ann.show("sync", "d").stdout:
        yield "Eve's ticket names the hub, and Ann is told that she may not have heard of this hub"


tell(story)
