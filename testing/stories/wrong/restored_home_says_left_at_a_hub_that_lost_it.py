"""Ann leaves her work at a hub, and backs up her home. The hub's disk dies, her `sync` fails, and `status` stops saying that the work is left.
Her home is restored that day. It knows that it is an old copy, yet `status` says that all is left there, and Ben collects nothing.

Promise: 22 and 91. "Left at a hub" needs a visit that is newer than the last failure to hear the hub (MAILBOX.md).
Right: a restored home says "left" only on the word of a visit made since it was restored.
Cause: mailbox mailbox.rs:84-93 keeps `visited_at_s` although the replica must listen, and reach.rs:125 goes on believing the backup's coverage.
Fails with: the restored home says that all is left at the hub, and Ben collects
Known issue: Reports about hubs
"""
from office import *
from hubs import *
from disks import back_up, restore


def story():
    hub = Hub()
    ann, ben = office([hub], "Ben")
    ann.type("Urgent. ")
    assert sync_says_left(ann)
    backup = back_up(ann)
    hub.kill()
    assert ann.show("sync", "d").returncode == 1 and not status_says_left(ann)
    for file in list(hub.home.glob("mailboxes.db*")):
        file.unlink()
    hub.up()
    if FAULT:
        restore(ann, backup)

    ann.show("status", "d")
    is_left = status_says_left(ann)
    visit(ben, ben)
    if is_left and "Urgent" not in ben.cat():
        yield "the restored home says that all is left at the hub, and Ben collects nothing"


tell(story)
