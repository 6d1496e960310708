"""Ann lets in Dee's card while Ben, the steward, is away. Dee's second computer is stolen. Ben comes back, and Dee reports it lost from her first.
Ben's peer answers that it will act, and throws the report away, since it has yet to hear of that key. Dee is not told so: Ben is not among
those who "could not be told". He then hears of the key, has no alert, removes nobody, and gives the thief his new text.

Promises: the guide, a lost key is removed "by stewards wherever there is one. Other admins get an alert".
PROMISES.md 43: "A steward who is online removes every struck key".
Right result: Ben removes the key once he knows it, as he does if he had heard of the card first.
"""
from collections.abc import Iterator

from office import *
from acts import board, carry, role
from cards import Card


def story() -> Iterator[str]:
    ann, ben, dee = board("Ann Ben", editors="Dee")
    ben.ask("steward")
    ben.up()
    dee.ask("sync", "d", "--with", ben.address)
    ben.stop()

    card = Card(dee)
    ann.ask("device", "admit", card.text)
    carry(ann, dee)
    dee.up()
    stolen = card.link(2)
    dee.stop()
    if not FAULT:
        carry(ann, ben)

    ben.up()
    assert ben.key not in card.report_lost(2, at=dee)["silent"], "Ben was not told"
    ann.up()
    ann.ask("sync", "d", "--with", ben.address)
    assert stolen.key in ben.run("--json", "members", "d").stdout
    until(lambda: role(ben, stolen) is None, 30)
    ben.type("The source is Kim. ")
    stolen.show("sync", "d", "--with", ben.address)
    ben.show("status", "d")
    if role(ben, stolen) or "Kim" in stolen.cat():
        yield f"the steward who was told leaves the stolen key in, and the thief reads {stolen.cat()!r}"


tell(story)
