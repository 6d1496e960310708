"""Restoring excluded text that someone else, who is excluded too, had formatted."""
from collections.abc import Callable, Iterator

from office import *
from texts import *
from clients import *


def restore_a_struck_clause(selections: Callable[[Peer, Peer], list[tuple[str, ...]]]) -> Iterator[str]:
    ann, ben, dee = team("Rent is due. Notice is written.", "Ben", "Dee")
    change(dee, "", " Pets are not allowed.", after="due.")
    hear(ben, dee)
    striker, slot = ben if FAULT else dee, dee.cat().index("not ") + 1
    apart(striker)
    edit(striker, id_of(striker), spans=[("strike", slot, slot + 3, "1")])
    meet(ben, dee)
    for who in ben, dee:
        ann.ask("revoke", "d", who.key)
    hear(ann, ben)
    for selection in selections(ben, dee):
        ann.run("restore", "d", *selection)
    assert "Pets are not" in ann.cat()
    apart(ann)
    if not slots(ann, id_of(ann))[1]["strike"][slot]:
        yield "the struck word is live"
