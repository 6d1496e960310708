"""Ben backs up his home, joins a dossier, and later hears of Mal's removal there. He restores the backup in place, as `rsync -a --delete` does,
and brings that dossier back from last night's bundle. It does not count as restored, and sends his new text to Mal, the first to call.
With CONTROL=1 he deletes the home's folders too before he copies the backup back.

Promise: 13, 29 and 91. A dossier that a restored home joins counts as restored, and sends nothing until it has heard two members.
Right: Mal gets nothing new.
Cause: store anchor.rs `is_copy` goes by the birth of the folder `records`, which a tool that restores in place leaves alone.
"""
from office import *
from disks import admit, carry, meet, offline_founder


def story():
    ann, ben, cy, mal = offline_founder("Ann"), Peer("Ben"), Peer("Cy"), Peer("Mal")
    ben.ask("new", "own")
    subprocess.run(["cp", "-a", ben.home, PLACE / "backup"], check=True)
    admit(ann, ben, cy, mal)
    ben.ask("bundle", "write", "d", PLACE / "nightly.bundle")
    assert ann.ask("revoke", "d", mal.key)["removal"] == "final"
    carry(ann, ben)

    for file in ben.home.rglob("*"):
        if file.is_file() and not (PLACE / "backup" / file.relative_to(ben.home)).exists():
            file.unlink()
    if not FAULT:
        shutil.rmtree(ben.home)
    subprocess.run(["cp", "-a", f"{PLACE}/backup/.", ben.home], check=True)
    ben.ask("bundle", "read", PLACE / "nightly.bundle")
    ben.type("SECRET ")
    meet(mal, ben)
    if "SECRET" in mal.cat():
        yield "Mal, whose removal he had heard of, reads Ben's new text"


tell(story)
