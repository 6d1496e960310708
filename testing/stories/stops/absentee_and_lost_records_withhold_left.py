"""A laptop that has lost all that it knew of an emptied hub does not call its work left there, though a colleague knows that the hub is in use.

The hub is emptied, and Ben loses every record of it, as with a new disk. He rightly doubts the hub, and asks. A power cut has taken Cat's record of the
mailbox, which is never synced; here it is deleted. She finds a parcel that was sealed for Dee alone, and so cannot vouch for all work. Ann never comes.
With CONTROL=1 Cat keeps her record.

Promise: a hub that is wiped costs only time.
Right result: once Cat has answered, `sync` tells Ben that his work is left.
"""
from office import *
from hubs import Hub, office, sync_says_left, visit


def forget(laptop, pattern):
    records = list(laptop.home.glob(f"records/*.{pattern}-*"))
    assert records
    for record in records:
        record.unlink()


def story():
    hub = Hub()
    ann, ben, cat, dee = office([hub], "Ben", "Cat", "Dee")
    ann.grant(ben, "admin")
    visit(ann, ben, cat)
    hub.stop()
    for file in hub.home.glob("mailboxes.db*"):
        file.unlink()
    hub.up()
    forget(ben, "mailbox")
    forget(ben, "hub-in-use")
    if FAULT:
        forget(cat, "mailbox")
    ben.ask("revoke", "d", dee.key)
    ben.put("memo", "The source is Kim.")
    visit(ben, dee, ben, cat, ben, cat)
    assert "Kim" in cat.cat("memo")
    if not sync_says_left(ben):
        yield "Ben's laptop does not say that his work is left, though Cat has answered"


tell(story)
