"""After a power cut and the loss of its hub's disk, a laptop still says that its work is left.

Ben has visited the hub. A power cut takes his record of the mailbox, which is never synced; here it is deleted. The hub is then emptied. He posts his
work, and Ann can collect it. With CONTROL=1 he keeps the record.

Promise: MAILBOX.md's gaps, by which an emptied hub raises no doubt in a laptop that came within 30 days.
Right result: `sync` says that his work is left.
"""
from office import *
from hubs import Hub, office, sync_says_left, visit


def story():
    hub = Hub()
    ann, ben = office([hub], "Ben")
    records = list(ben.home.glob("records/*.mailbox-*"))
    assert records
    for record in records if FAULT else []:
        record.unlink()
    hub.stop()
    for file in hub.home.glob("mailboxes.db*"):
        file.unlink()
    hub.up()
    ben.put("memo", "The source is Kim.")
    is_left = sync_says_left(ben)
    visit(ann)
    assert "Kim" in ann.cat("memo")
    if not is_left:
        yield "Ben's laptop does not say that his work is left, though Ann could collect it"


tell(story)
