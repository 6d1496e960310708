"""Dee is the admin of a dossier, by her first computer, which is running. Her third is stolen, and she reports it lost from her second.
Her first computer is told, and only shows an alert. The thief goes on receiving what she writes.

Promises: the guide, `device lost` "on another of their computers": "The key is removed wherever the owner is an admin".
RULE.md: the steward's removal is also "done for a device that she has herself reported lost".
Right result: her first computer removes the key, as it does if she reports the loss there.
"""
from collections.abc import Iterator

from office import *
from acts import role
from cards import Card


def story() -> Iterator[str]:
    dee = Peer("Dee")
    card = Card(dee)
    dee.ask("new", "d")
    dee.type("start")
    dee.up()
    desktop, stolen = card.link(2), card.link(3)
    card.report_lost(3, at=desktop if FAULT else dee)
    assert until(lambda: dee.ask("device")["keys"][2]["is_lost"], 30), "her first computer was not told"
    until(lambda: role(dee, stolen) is None, 20)
    dee.type("The source is Kim. ")
    stolen.show("sync", "d", "--with", dee.address)
    if role(dee, stolen) or "Kim" in stolen.cat():
        yield f"the stolen computer is still in its owner's dossier, and the thief reads {stolen.cat()!r}"


tell(story)
