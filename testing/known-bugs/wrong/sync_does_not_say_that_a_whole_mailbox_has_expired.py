"""When everything in a mailbox has expired, no `sync` says that a colleague's uncollected work was lost with it.

Cause: the hub forgets an emptied mailbox, so its next page is a restart and not a loss, and only a loss sets `has_untold_loss` (`Mailbox::begin_page`).
Fix: tell of a restart too, if this laptop had read that mailbox before.
Needs: cc

Fails with: no sync says so
"""
from hubs import *
from office import *


def story():
    hub = Hub()
    ann, ben = office([hub], "Ben")
    ann.type("News. ")
    visit(ann)
    days_pass(20, hub)
    if not FAULT:
        ann.type("Later. ", document="other")
        visit(ann)
    days_pass(25, hub)
    said = ben.show("sync", "d").stdout + ben.show("sync", "d").stdout
    if "News" not in ben.cat() and "lack" not in said:
        yield "Ben lacks Ann's edit, which has expired, and no sync says so"


tell(story)
