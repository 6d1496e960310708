"""Dee imports 60 MB, which is a little over a day's quota, and then corrects a figure. `sync` says that her work is left at the hub, and she
closes her laptop. Ann takes what fits the quota. Two days later it has refilled and the rest is still at the hub, but no visit of Ann's collects it.
It comes only if Dee returns and posts it again. With CONTROL=1 Ann's quota has room, since Dee imports 50 MB.

Promises: 22 ("left at a hub" means that every other member can collect it), 23, 112 (work past the quota follows later).
Right result: Ann collects the correction once the quota has refilled, or Dee is not told that it is left.
Cause: mailbox collecting.rs `take_pack` noted a parcel that a quota declined as a failure of its poster's, and read on. Only a want of space
made a laptop go back for one.
"""
from office import *
from hubs import Hub, days_pass, office, sync_says_left


def story():
    hub = Hub()
    ann, dee = office([hub], "Dee")
    for number in range(6 if FAULT else 5):
        dee.put(f"ledger {number}", "The harbour paid nothing for the pier, nor its lease.\n" * 185_000)
    dee.type("It was 900. ")
    is_left = sync_says_left(dee)
    ann.show("sync", "d")

    days_pass(2, hub)
    for _ in range(3):
        ann.show("sync", "d")
    if is_left and "900" not in ann.cat():
        yield "Dee's correction was said to be left at the hub, and Ann cannot collect it two days later"


tell(story)
