"""Ben leaves a deed at the hub. Ann, who has never opened it, moves the dossier, and Ben and Cat follow. The new dossier lists the deed,
and Cat cannot fetch it. She is told that its holder's laptop has been asked to leave it, but only Ann's was. However often all three
visit the hub, it never comes, and Ben is not told that anything is due.

Promises: CHANGELOG.md: "Exhibits wait at hubs, so two laptops need never be on together". The guide: "If a colleague asks for a file
after that, your laptop leaves it there again when it is next on".
Right result: Cat has the deed once Ben has been on, as she does if Ann had opened it before the move.
Cause: the mover signs every attaching afresh, so tideline-node `files_of` takes no file for Ben's own, and `leave_wants` asks only the mover
and known holders. A fetch does not look in the old dossier's locker, where the file is.

Fails with: Cat cannot fetch the deed in the new dossier
Known issue: Exhibits after a move
"""
from collections.abc import Iterator

from office import *
from hubs import Hub, office, visit


def story() -> Iterator[str]:
    ann, ben, cat = office([Hub()], "Ben", "Cat")
    deed, fetched = PLACE / "deed.txt", PLACE / "fetched.txt"
    deed.write_text(prose(0.01))
    ben.ask("attach", "d", deed)
    assert ben.ask("sync", "d")["exhibits"]["is_done"]
    visit(ann, cat)
    if not FAULT:
        ann.ask("fetch", "d", deed.name, PLACE / "opened.txt")

    old = ann.ask("status", "d")["dossier"]
    ann.ask("move", "d")
    for dossier in "d", old:
        ann.run("sync", dossier)
    for follower in ben, cat:
        follower.ask("sync", old)
        follower.ask("follow", old)

    for _ in range(2):
        visit(ben, ann, cat, ben, ann)
        if cat.show("fetch", "d", deed.name, fetched).returncode == 0:
            assert fetched.read_text() == deed.read_text()
            return
    yield "Cat cannot fetch the deed in the new dossier, though Ben holds it and has been to the hub since she asked"


tell(story)
