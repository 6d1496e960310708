"""A hub loses its disk, and all three members visit it again. Ann's home is then restored from a backup from before that loss. However often the
three now visit, none of her work is left at the hub. That lasts until two colleagues post anew, which for readers is their next periodic report, hours later.
At b38d5bc3 one round is enough. With CONTROL=1 the hub keeps its disk.

Promises: 23 (a wiped hub costs only time), 29; MAILBOX: "the colleagues who have posted there count".
Right result: Ben has her work once both colleagues have visited after her.
Cause: mailbox testimony.rs `conclude` takes a parcel of her own for a sign of an old disk, and forgets every poster. Nothing asks them to report again.
"""
from office import *
from hubs import *
from disks import back_up, restore
def story():
    hub = Hub()
    ann, ben, cy = office([hub], "Ben", "Cy")
    backup = back_up(ann)
    if FAULT:
        hub.stop()
        for file in hub.home.glob("mailboxes.db*"):
            file.unlink()
        hub.up()
    visit(ann, ben, cy, ann, ben, cy)
    restore(ann, backup)
    ann.type("NEW ")
    for _ in range(5):
        visit(ann, ben, cy)
    ann.show("sync", "d")
    if "NEW" not in ben.cat():
        yield "Ben lacks Ann's work after all three have visited the hub five times"
tell(story)
