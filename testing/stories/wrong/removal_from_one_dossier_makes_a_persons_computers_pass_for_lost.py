"""Ann takes Dee off one dossier, by her name, which removes her three keys together. Each of Dee's computers is told of the removals only up to its own.
So her desktop sees the laptop's key removed and the third kept, and concludes that the laptop is lost. It lists it so, stops taking
Dee's new dossiers from it, and leaves it out of those that she starts. Nothing was lost, and nothing undoes this.

Promises: the guide: "Your dossiers then follow, and so do later ones".
Right result: her computers go on as before in her other dossiers, as they do if she is only demoted.
"""
from collections.abc import Iterator

from office import *
from acts import role
from cards import Card


def story() -> Iterator[str]:
    ann, laptop = founder("Ann"), Peer("Dee")
    card = Card(laptop)
    laptop.ask("join", ann.ask("grant", "d", card.text, "--role", "editor", "--name", "Dee")["ticket"])
    laptop.up()
    desktop = card.link(2)
    desktop.up()
    ann.ask(*(["revoke", "d", "Dee"] if FAULT else ["grant", "d", "Dee", "--role", "reader", "--yes"]))
    for computer in laptop, desktop:
        computer.run("sync", "d", "--with", ann.address)
        assert until(lambda: role(computer, computer) != "editor", 30)

    desktop.show("device")
    if desktop.ask("device")["keys"][0]["is_lost"]:
        yield "her desktop takes her laptop for lost"
    desktop.ask("new", "notes")
    if not role(desktop, laptop, "notes"):
        yield "a dossier that she starts there leaves the laptop out"
    laptop.ask("new", "lease")
    if not until(lambda: "lease" in desktop.run("list").stdout, 30):
        yield "one that she starts on the laptop does not follow"


tell(story)
