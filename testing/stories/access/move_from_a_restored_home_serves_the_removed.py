"""Ann's restored home has forgotten that she removed Cy, and so sends nothing. She moves the dossier, with no warning. Nobody can
`follow`, since the pointer is held back too, so she sends the ticket round. The new dossier waits for nobody, and gives Cy her new text.

Promises: 91, 13. The manual: a restored home "sends no text or exhibit until it has heard from two members, or a hub".
Right result: the move is refused, as a damaged copy's is, or the new dossier waits as long as the old one.
Cause: `move` does not ask whether the old dossier must listen, and the new one is an original that never has to.
"""
from office import *
from acts import board
from disks import back_up, carry, restore


def story():
    ann, ben, cy = board("Ann", editors="Ben Cy")
    backup = back_up(ann)
    ann.ask("revoke", "d", cy.key)
    carry(ann, ben)
    restore(ann, backup)
    ann.type("The source is Kim. ")
    assert "sends nothing until" in ann.run("status", "d").stdout

    ann.up()
    if FAULT:
        ann.show("move", "d", "--yes")
    cy.show("join", ann.ask("ticket", "d")["ticket"])
    if "Kim" in cy.cat(dossier=ann.ask("status", "d")["dossier"]):
        yield "the removed Cy reads what Ann wrote on a restored home that had heard nobody else"


tell(story)
