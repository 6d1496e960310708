"""A removed person's long work takes the last room at a hub, and then no edit gets through.

The hub has 0.6 MB left, which is room for hundreds of edits. Dee is removed, and hands Ann a report of 2 MB. Ann's next visit posts what fits of that and
fails, and so does every later one. With CONTROL=1 Dee keeps her report.

Promises: 23 (laptops converge by a hub), 116 (a flood pushes out itself).
Right result: Ann's edits reach Ben, as they did before long excluded work was passed on.
Cause: mailbox posting.rs `add_long_excluded_work` goes by the poster's quota, and not by the hub's room. After a refusal, visit.rs gives up only lost work.
"""
from office import *
from disks import meet
from hubs import Hub, noise, office, visit


def story():
    hub = Hub("hub", "--mailbox-gigabytes", "1")
    ann, ben, dee = office([hub], "Ben", "Dee")
    dee.put("report", noise(2))
    ann.ask("revoke", "d", dee.key)
    visit(ann, ben, ann)
    hub.leave_room(0.6)
    if FAULT:
        meet(dee, ann)
    for words in "One. ", "Two. ", "Three. ":
        ann.type(words)
        ann.show("sync", "d")
        visit(ben)
    if "Three" not in ben.cat():
        yield "Ann's edits do not reach Ben"


tell(story)
