"""Ann has a card, which her dossier has let in. She restores her backup on a new laptop. It says that she has no card, and advises making one,
which that dossier would refuse. A dossier that she then starts leaves out her other computers, without a word.

Right: the card comes back with the backup, or is read from the dossier, as it is after `join --all`. With CONTROL=1 she keeps her old laptop.
"""

from collections.abc import Iterator

from disks import offline_founder
from office import FAULT, tell
from upkeep import begin_backups, restored_laptop


def story() -> Iterator[str]:
    ann = offline_founder("Ann")
    card = ann.ask("device", "setup")
    ann.ask("device", "admit")
    assert begin_backups(ann).returncode == 0
    if FAULT:
        ann = restored_laptop()
    keys = {it["key"] for it in card["keys"]}
    assert keys == set(ann.ask("members", "d")["members"])
    if "no card" in ann.show("device").stdout:
        yield "she is told that she has no card"
    ann.ask("new", "later")
    if keys != set(ann.ask("members", "later")["members"]):
        yield "her new dossier leaves out her other computers"


tell(story)
