"""Ann's work is left at a hub, whose disk then dies. Her running peer rightly stops saying that it is left. She stops the peer, and the hub comes back
from last night's backup. `status` now says again that all is left there, and Ben collects nothing.

Promise: 22. "Left at a hub" needs a visit that is newer than the last break in the link (MAILBOX.md).
Right: a doubt outlives the peer. `status` says "left" only if Ben can collect the work.
Cause: node mail/schedule.rs:113-114 notes a break only in memory, and :152-157 leaves without saving it, so dossier/mailboxes.rs:68 falls back on the saved
time of the last visit. A closed dossier's failed peek (mail/visiting.rs:167-169) is not saved either.
Fails with: her peer saw the hub go down, yet `status` says that all is left
Known issue: Reports about hubs
"""
from office import *
from hubs import *
from disks import back_up, restore


def story():
    hub = Hub()
    ann, ben = office([hub], "Ben")
    hub.stop()
    backup = back_up(hub)
    hub.up()
    ann.up()
    ann.type("Urgent. ")
    assert until(lambda: status_says_left(ann))
    time.sleep(3)
    if FAULT:
        hub.kill()
        assert until(lambda: not status_says_left(ann), 30)
    ann.stop()
    if FAULT:
        restore(hub, backup)
        hub.up()

    ann.show("status", "d")
    is_left = status_says_left(ann)
    visit(ben, ben)
    if is_left and "Urgent" not in ben.cat():
        yield "her peer saw the hub go down, yet `status` says that all is left there, and Ben collects nothing"


tell(story)
