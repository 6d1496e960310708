"""Dee, an admin, reports her second computer lost while her peer is not running. The command visits the hub, signs the removal, says that
the key "is out of 1 dossier for good", and says nothing more. It has not left the removal at the hub. So Ben, who syncs afterwards,
seals his new text for the thief, who collects it.

Promises: the guide: "The key is removed wherever the owner is an admin". `revoke` warns that a removal "is only on this computer".
Right result: the removal is at the hub when the command ends, as it is after the `sync` of the control. If it cannot be left, the command says so.
"""
from collections.abc import Iterator

from office import *
from cards import Card
from hubs import Hub, newcomer, visit


def story() -> Iterator[str]:
    dee = Peer("Dee")
    card = Card(dee)
    dee.ask("new", "d", "--hub", Hub().address)
    dee.type("start")
    ben = newcomer(dee, "Ben")
    dee.up()
    stolen = card.link(2)
    dee.stop()
    visit(stolen, dee, ben, stolen)

    said = dee.show("device", "lost", "--device", 2, "--phrase-file", card.phrase)
    assert "out of 1 dossier for good" in said.stdout
    if not FAULT:
        dee.ask("sync", "d")
    ben.type("The source is Kim. ")
    ben.ask("sync", "d")
    stolen.show("sync", "d")
    if "Kim" in stolen.cat():
        yield "the thief reads what Ben wrote after the key was called out for good"


tell(story)
