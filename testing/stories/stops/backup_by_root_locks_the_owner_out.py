"""The always-on reader runs as a user of its own, and root's crontab takes the nightly backup with `--home`. One night the peer is down, after
a crash. The backup passes, and leaves the dossier's records belonging to root. The peer starts again, but cannot read the dossier
and takes no more work, until somebody runs `chown`.

Promise: 31, 27 and 108. Commands work with or without a peer, and a peer that was killed starts again.
Right: the backup leaves the home as its owner can use it, or is refused before it writes there.
Cause: store files.rs `Draft` replaces each record by a file of the caller's with the mode 600, and `Home::open` never asks whose the home is.
Needs: root
"""
from office import *
from upkeep import Folder, nightly

USER = 65534


class Service(Peer):
    def command(self, *words):
        return ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups", PLACE / "tideline", *super().command(*words)[1:]]


def story():
    shutil.copy(shutil.which(TIDELINE), PLACE / "tideline")
    os.chown(PLACE, USER, USER)
    ann, shelf = founder("Ann"), Service("Shelf")
    ann.invite(shelf, "reader")
    shelf.up()
    ann.type("Monday. ")
    assert agree(ann, shelf)
    shelf.kill()

    _, has_passed, _ = nightly(Folder(shelf.home) if FAULT else shelf)
    assert has_passed or FAULT
    shelf.up()
    ann.type("Tuesday. ")
    if not until(lambda: "Tuesday" in shelf.cat()):
        assert "Permission denied" in shelf.show("status", "d").stderr
        yield "after root's backup the reader cannot read its dossier"


tell(story)
