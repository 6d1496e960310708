"""Dee writes a brief on her desktop, which leaves it at the hub, and Ben reads it. The desktop is stolen. She reports that from her laptop, which
is an admin and has been closed meanwhile, at a moment when the hub does not answer. The command hears nobody, and signs the removal all the same,
with no preview and no warning. The brief is excluded on every computer.

Promises: RULE.md, The steward: for "a device that she has herself reported lost", her peer first "finishes a sync with an unstruck member who is
another person, or collects a whole mailbox", since a stale removal "would exclude work". "Until then it only alerts."
Right result: the brief counts, and the key is removed once the laptop has heard the hub.
"""
from collections.abc import Iterator

from office import *
from acts import role
from cards import Card
from hubs import Hub, newcomer, sync_says_left, visit

BRIEF = "The lease is void. "


def story() -> Iterator[str]:
    hub, dee = Hub(), Peer("Dee")
    card = Card(dee)
    dee.ask("new", "d", "--hub", hub.address)
    dee.type("start")
    ben = newcomer(dee, "Ben")
    dee.up()
    desktop = card.link(2)
    dee.stop()
    visit(desktop, dee, ben)
    desktop.type(BRIEF)
    assert sync_says_left(desktop)
    visit(ben)
    assert BRIEF in ben.cat()

    if FAULT:
        hub.stop()
    else:
        dee.ask("sync", "d")
    dee.show("device", "lost", "--device", 2, "--phrase-file", card.phrase)
    if FAULT:
        hub.up()
    dee.up()
    ben.up()
    assert until(lambda: role(ben, desktop) is None, 60), "the key was not removed"
    if BRIEF not in ben.cat():
        yield f"the brief that Ben had read is excluded, and he now reads {ben.cat()!r}"


tell(story)
