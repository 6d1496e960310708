"""Two admins who are apart each make Cy, an admin, an editor. She is then removed, and what she wrote meanwhile is excluded.

Each demotion is a revocation and a grant, and each revocation closes the seat that the other grant gave. With CONTROL=1 only Ann demotes her.

Right result: she is an editor, and her edit counts.

Fails with: whom both made an editor, is removed
Known issue: Two demotions at once
"""
from collections.abc import Iterator

from acts import board, carry, meet, role
from office import FAULT, tell


def story() -> Iterator[str]:
    ann, bob, cy = board("Ann Bob Cy")
    for admin in (ann, bob) if FAULT else (ann,):
        admin.ask("grant", "d", cy.key, "--role", "editor", "--yes")
    carry(ann, cy)
    cy.type("By Cy. ")
    carry(cy, ann)
    meet(ann, bob)
    if role(ann, cy) != "editor":
        yield "Cy, whom both made an editor, is removed"
    if "By Cy." not in ann.cat():
        yield "her edit is excluded"


tell(story)
