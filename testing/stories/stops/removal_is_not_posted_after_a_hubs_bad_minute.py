"""After a hub has refused posts for a while, a removal that is signed once it is well again is not left there, even as the peer shuts down.

The hub's disk is full for 35 s, and its relay stays up. The running peer's pause has then grown to half a minute or more. Ann removes Mal,
waits ten seconds, and quits. Ben's next text is then left for Mal. With CONTROL=1 the hub's disk is never full.

Promise: 23 (a hub's troubles cost only time) and 114; MAILBOX, A visit ("0.2 s after its user signs something ... and as it shuts down").
Right result: the removal is at the hub when Ann's peer has stopped, and Mal does not get Ben's text.
Cause: node mail/schedule.rs:74 ends the pause after a failure only for a summons, and post_soon (:127) gives none. :152 then leaves out
the last visit, because the one before had failed.
Needs: root
Fails with: Ann's peer ran for ten seconds beside a sound hub and stopped
"""
from office import *
from hubs import *
from disks import fill


def story():
    disk = PLACE / "hub"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk], check=True)
    CLEANUP.append(lambda: subprocess.run(["umount", "-l", disk]))
    hub = Hub()
    ann, ben, mal = office([hub], "Ben", "Mal")
    ann.up()
    time.sleep(2)
    filler = FAULT and fill(hub)
    ann.type("One. ")
    time.sleep(35)
    if filler:
        filler.unlink()

    time.sleep(1)
    ann.ask("revoke", "d", "Mal")
    time.sleep(10)
    ann.stop()
    ben.type("Secret. ")
    ben.ask("sync", "d")
    visit(mal)
    print("Mal reads", repr(mal.cat()))
    if mal.key not in ben.ask("members", "d")["removed"]:
        yield f"Ann's peer ran for ten seconds beside a sound hub and stopped, without leaving her removal there, and Mal reads {mal.cat()!r}"


tell(story)
