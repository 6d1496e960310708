"""Other files leave 5 MB free on a hub's disk. The hub then refuses every post, even a removal of a few hundred bytes. Ben, who visits the hub
afterwards, has not heard of it and serves Mal. At b38d5bc3 the removal is taken. With CONTROL=1 there are 20 MB free.

Promises: 23, 116, 118.
Right result: a removal that fits is taken, from the reserve if need be.
Cause: hub mailbox/store.rs `has_room_for` keeps DISK_RESERVE_BYTES back from urgent posts too.
Needs: root
"""
from office import *
from hubs import *
from disks import meet


def story():
    disk = PLACE / "hub"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk], check=True)
    CLEANUP.append(lambda: subprocess.run(["umount", "-l", disk]))
    hub = Hub()
    ann, ben, mal = office([hub], "Ben", "Mal")
    hub.stop()
    hub.up()
    (disk / "logs").write_bytes(bytes(shutil.disk_usage(disk).free - (5 if FAULT else 20) * 10**6))
    ann.ask("revoke", "d", mal.key)
    ann.show("sync", "d")
    ben.show("sync", "d")
    ben.type("SECRET ")
    meet(mal, ben)
    if "SECRET" in mal.cat():
        yield f"with 5 MB free the hub refused a removal, and Mal reads {mal.cat()!r}"


tell(story)
