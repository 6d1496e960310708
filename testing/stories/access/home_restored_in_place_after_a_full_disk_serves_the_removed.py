"""Ben backs up his home with `cp -a`. While his disk is full he hears of Mal's removal. He makes room, and copies the backup over his home.
The home does not notice that it is restored, and sends his new text to Mal.
With CONTROL=1 the disk was never full.

Promises: 29, 91.
Right result: it sends nothing until it has heard a second member.
Cause: store anchor.rs `anchor_in_place` keeps the witness's inode, so the identity in the backup's anchor fits again once `cp -a` has put its time of writing back.
"""
from office import *
from disks import admit, fill, meet, offline_founder, peer_on_disk


def story():
    ann, ben, mal = offline_founder("Ann"), peer_on_disk("Ben", 24), Peer("Mal")
    admit(ann, ben, mal)
    ben.type("Early. ")
    subprocess.run(["cp", "-a", ben.home, PLACE / "backup"], check=True)
    ann.ask("revoke", "d", mal.key)
    ben.up("--manual")
    ben.cat()
    time.sleep(1)
    filler = fill(ben) if FAULT else None
    ann.show("sync", "d", "--with", ben.address)
    assert until(lambda: mal.key not in ben.ask("members", "d")["members"])
    ben.stop()
    if filler:
        filler.unlink()
    subprocess.run(["cp", "-a", f"{PLACE}/backup/.", ben.home], check=True)
    ben.type("Secret. ")
    meet(mal, ben)
    if "Secret" in mal.cat():
        yield "Mal reads what Ben wrote after he had heard of the removal"


tell(story)
