"""Ann's home is restored, and the only hub has lost its parcels. Ben comes back to it, and Cy stays away. She cannot tell Ben from someone
whose removal both she and the hub have lost. With CONTROL=1 Cy comes back too.

Promises: 8, 29, 91.
Limit: docs/LIMITS.md, "A restored home waits for a second member".
Right result: Ben gets her work once Cy has come back or she has said that he is still a member, and not before.
"""
from collections.abc import Iterator

from office import *
from hubs import *
from disks import back_up, restore


def story() -> Iterator[str]:
    hub = Hub()
    ann, ben, cy = office([hub], "Ben", "Cy")
    restore(ann, back_up(ann))
    hub.stop()
    for file in hub.home.glob("mailboxes.db*"):
        file.unlink()
    hub.up()
    ann.type("NEW ")
    for visitor in [ann, ben, *[cy] * (not FAULT)] * 2:
        visitor.show("sync", "d")
    if FAULT:
        if "NEW" in ben.cat():
            yield "the restored home took Ben's own word"
        ann.show("sync", "d", "--still-a-member", ben.key)
        ben.show("sync", "d")
    if "NEW" not in ben.cat():
        yield "the restored home leaves nothing for Ben at the wiped hub"


tell(story)
