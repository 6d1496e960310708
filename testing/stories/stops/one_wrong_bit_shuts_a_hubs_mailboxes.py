"""One bit rots in the header of the hub's `mailboxes.db`. The hub starts, and refuses every post of every dossier from then on, restart or not.
Laptops are told that "its disk is full or failing". A laptop's own log with the same bit wrong is mended.

Promises: 23, 115; MAILBOX, What a hub keeps: "A damaged file is thrown away."
Right result: the hub begins afresh, and Ben collects Ann's work.
Cause: hub mailbox/store.rs `is_damage` takes SQLite's ReadOnly for a passing state of the disk, though byte 18 of the file itself can cause it.
"""
from office import *
from hubs import *


def story():
    hub = Hub()
    ann, ben = office([hub], "Ben")
    hub.stop()
    file = hub.home / "mailboxes.db"
    image = bytearray(file.read_bytes())
    image[18] ^= FAULT
    file.write_bytes(image)
    ann.type("The hearing is tomorrow. ")
    for _ in range(2):
        hub.stop()
        hub.up()
        visit(ann, ben, ann, ben)
    ann.show("sync", "d")
    if "hearing" not in ben.cat():
        yield "after one wrong bit, the hub takes no posts, even once restarted"


tell(story)
