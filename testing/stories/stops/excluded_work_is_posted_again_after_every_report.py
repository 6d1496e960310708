"""Long excluded work is uploaded again after every report of a colleague who has set it aside.

Dee is removed. Ann has her report of 2 MB, and Ben has that and an annex. That is more than stays loaded, so his reports never name any of it.
Ann posts the whole report again after each of them, for ever. With CONTROL=1 there is no annex.

Promises: 39 (quotas bound what one key costs).
Right result: it is posted once.
Cause: mailbox posting.rs `add_long_excluded_work` judges by the poster's copy alone whether colleagues will set the work aside.

Needs: cc
"""
from office import *
from disks import back_up, meet, restore
from hubs import Hub, days_pass, office, visit


def story():
    hub = Hub()
    ann, ben, dee = office([hub], "Ben", "Dee")
    dee.put("report", prose(2))
    ann.ask("revoke", "d", dee.key)
    visit(ann, ben, ann)
    if FAULT:
        shorter = back_up(dee)
        dee.put("annex", prose(1.5))
    meet(dee, ben)
    if FAULT:
        restore(dee, shorter)
    meet(dee, ann)
    sizes = []
    for _ in range(4):
        visit(ben, ann, ben)
        days_pass(2, hub)
        sizes.append((hub.home / "mailboxes.db").stat().st_size)
    print("The hub holds", sizes)
    if sizes[-1] - sizes[0] > 2_000_000:
        yield "the excluded report is posted again and again"


tell(story)
