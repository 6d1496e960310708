"""After a power cut and the loss of its hub's disk, a laptop will not say that its work is left until a colleague has been there.

Ben has visited the hub. A power cut takes his record of that, which is never synced; here it is deleted. The hub is then emptied. He posts his work, and
Ann can collect it, but he is told that he may have missed a change of hubs. With CONTROL=1 he keeps the record.

Promises: MAILBOX.md's gaps, by which an emptied hub raises no doubt in a laptop that came within 30 days.
Right result: `sync` says that his work is left.
Cause: only that record says that the hub was in use, so `judge_first_visit` in tideline-mailbox takes the next visit for a first one.

Fails with: does not say that his work is left
Known issue: A power cut and an emptied hub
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
