"""A hub whose disk fills before `--mailbox-gigabytes` is reached stays full for good: a month later it has expired nothing, and refuses every post.

The disk has 16 MB here, and only the hub's own parcels fill it. With CONTROL=1 they stop at half of it.

Promise: 116 (parcels are kept for 30 days) and 23 (a hub's troubles cost only time).
Right result: after 31 days the old parcels are gone, and a new dossier's work gets through the hub.
Cause: hub mailbox/store.rs:153 expires everything in one transaction, whose write-ahead log needs room that is not there, and drops
the error. shares.rs:102 makes room only by the configured size, and no reserve is kept.
Needs: root, cc
Fails with: 31 days after the last parcel was left, the hub is still full, and
"""
from office import *
from hubs import *


def story():
    disk = PLACE / "hub"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", disk], check=True)
    CLEANUP.append(lambda: subprocess.run(["umount", "-l", disk]))
    hub = Hub()
    ann, ben = office([hub], "Ben")
    for nth, size in enumerate([1_000_000] * 18 + [100_000] * 3 if FAULT else [1_000_000] * 4):
        name = f"old{nth}"
        ann.ask("new", name, "--hub", hub.address)
        ann.grant(ben, dossier=name)
        ann.put("scan", base64.encodebytes(os.urandom(size)).decode(), dossier=name)
        ann.run("sync", name)
    print("Free on the hub's disk:", shutil.disk_usage(disk).free)

    days_pass(31, hub)
    time.sleep(3)
    print("Free a month later:", shutil.disk_usage(disk).free)
    report = noise(0.3)
    ann.put("report", report)
    visit(ben, ann, ben)
    ann.show("sync", "d")
    visit(ben)
    if ben.cat("report") != report:
        yield "31 days after the last parcel was left, the hub is still full, and Ann's new report cannot reach Ben"


tell(story)
