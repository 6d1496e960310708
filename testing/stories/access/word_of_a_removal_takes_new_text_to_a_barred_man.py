"""Ann removes Mal from a dossier that has moved, which bars him in the new one. Cy hears of that and writes on, until Ann removes her too. Ben, who is working with Mal, gets
all that at once. He passed word of Cy's removal to Mal, with the text just before it, and only then heeded the bar.
With CONTROL=1 Cy is not removed.

Promises: 13.
Right result: Mal gets nothing new.
Cause: word of a removal was passed on before the bars were reviewed (journal/breaking-the-return.md).
"""
from collections.abc import Iterator
from office import *
from moves import carry, move


def story() -> Iterator[str]:
    ann, ben, cy, mal = map(Peer, ["Ann", "Ben", "Cy", "Mal"])
    old = ann.ask("new", "d")["dossier"]
    ann.type("start")
    for editor in ben, cy, mal:
        ann.grant(editor)
    new = move(ann)
    assert all(carry(ann, editor, new) for editor in (ben, cy, mal))
    ben.up()
    mal.up()
    mal.ask("sync", new, "--with", ben.address)

    ann.ask("revoke", old, mal.key)
    assert carry(ann, cy, new)
    cy.type("SECRET ", dossier=new)
    assert carry(cy, ann, new)
    if FAULT:
        ann.ask("revoke", new, cy.key)
    ben.type("live ", dossier=new)
    assert until(lambda: "live" in mal.cat(dossier=new)), "Ben and Mal are not working together"
    ann.ask("sync", new, "--with", ben.address)
    assert "SECRET" in ben.cat(dossier=new)
    if until(lambda: "SECRET" in mal.cat(dossier=new), within_s=5):
        yield f"Mal is barred, and through Ben he reads {mal.cat(dossier=new)!r}"


tell(story)
