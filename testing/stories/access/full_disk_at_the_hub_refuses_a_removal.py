"""Other files take all that is free on a hub's disk. The hub then refuses removals, so Ben, who visits it afterwards, serves those removed.
With CONTROL=1 there are 20 MB free.

Promises: 116, 118.
Right result: the removals are taken, in room that the hub has set aside.
Cause: its reserve was only free space, which any program could take.
Needs: root
"""
from collections.abc import Iterator
from office import *
from hubs import *
from disks import meet


def story() -> Iterator[str]:
    disk = PLACE / "hub"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk], check=True)
    CLEANUP.append(lambda: subprocess.run(["umount", "-l", disk]))
    hub = Hub()
    ann, ben, *removed = office([hub], "Ben", "Mal", "Max")
    for subject in removed:
        hub.stop()
        hub.up()
        with (disk / "logs").open("ab") as logs:
            logs.write(bytes(max(0, shutil.disk_usage(disk).free - (0 if FAULT else 20 * 10**6))))
        ann.ask("revoke", "d", subject.key)
        ann.show("sync", "d")
        ben.show("sync", "d")
    ben.type("SECRET ")
    for subject in removed:
        meet(subject, ben)
        if "SECRET" in subject.cat():
            yield f"the full hub refused a removal, and its subject reads {subject.cat()!r}"


tell(story)
