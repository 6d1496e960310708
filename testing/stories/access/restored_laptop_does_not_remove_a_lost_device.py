"""Ann, the only admin, has a card, and the bag with her second computer is stolen. Her first has lately been restored from its backup. She reports
the second lost there, which signs no removal, since that laptop has yet to hear from colleagues. She writes a new passage and syncs with Ben.
He has heard of no removal, and sends the passage to the thief.

Right: "the key is removed wherever the owner is an admin", and after a restore "you can write and remove people at once".
With CONTROL=1 her first laptop is the original.
"""

from collections.abc import Iterator

from disks import admit, offline_founder
from office import FAULT, PLACE, Peer, tell
from upkeep import Folder, begin_backups, restored_laptop, secret


def story() -> Iterator[str]:
    ann, ben, stolen = offline_founder("Ann"), Peer("Ben"), Folder(PLACE / "Stolen")
    words = secret("device-phrase", ann.ask("device", "setup")["phrase"])
    ann.ask("device", "admit")
    admit(ann, ben)
    ann.up("--manual")
    stolen.ask("device", "link", ann.address, "--phrase-file", words)
    ann.stop()
    assert stolen.cat() == "start" and begin_backups(ann).returncode == 0
    if FAULT:
        ann = restored_laptop()
    ann.show("device", "lost", "--device", 2, "--phrase-file", words, "--yes")
    if stolen.ask("id")["key"] in ann.ask("members", "d")["members"]:
        yield "the stolen key is still a member"
    ann.type("The source is the harbour master. ")
    ben.up("--manual")
    ann.ask("sync", "d", "--with", ben.address, "--still-a-member", ben.key)
    assert "harbour master" in ben.cat()
    stolen.show("sync", "d", "--with", ben.address)
    if "harbour master" in stolen.cat():
        yield "the thief reads what Ann wrote after reporting it"


tell(story)
