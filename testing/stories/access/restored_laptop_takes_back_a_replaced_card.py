"""Ann has mislaid the phrase of her card, so she makes another card. Her older dossier still has the first, and her newer one has the second.
She restores her backup on a new laptop. That takes the card of whichever dossier it reads first, which is by chance, so the story tries
several backups. With the replaced card, it refuses her present phrase when her second computer is stolen, and the thief stays in.
A dossier that she then starts lets in the keys of the mislaid phrase.

Right: she can report the computer lost, and the replaced card's keys get into nothing new. With CONTROL=1 she has only ever had one card.
"""

from collections.abc import Iterator

from cards import Card
from disks import offline_founder
from office import FAULT, PLACE, tell
from upkeep import Folder, begin_backups, secret


def story() -> Iterator[str]:
    ann = offline_founder("Ann")
    card = Card(ann)
    ann.ask("device", "admit")
    keys, phrase, replaced = card.keys, card.phrase, set()
    if FAULT:
        made = ann.ask("device", "setup", "--replace")
        keys, phrase, replaced = [it["key"] for it in made["keys"]], secret("second", made["phrase"]), set(card.keys[1:])
    ann.ask("new", "newer")
    assert set(ann.ask("members", "newer")["members"]) == set(keys)
    assert begin_backups(ann).returncode == 0

    for nth in range(20):
        stick, laptop = PLACE / f"stick {nth}", Folder(PLACE / f"laptop {nth}")
        stick.mkdir()
        ann.ask("backup", "to", stick)
        assert laptop.run("recover", "--phrase-file", PLACE / "phrase", "--backup", stick).returncode == 0
        if replaced & {it["key"] for it in laptop.ask("device")["keys"]}:
            break

    laptop.show("device", "lost", "--device", 2, "--phrase-file", phrase)
    if keys[1] in laptop.ask("members", "newer")["members"]:
        yield "the stolen computer stays in"
    laptop.show("new", "newest")
    if replaced & set(laptop.ask("members", "newest")["members"]):
        yield "her next dossier lets in the keys of the mislaid phrase"


tell(story)
