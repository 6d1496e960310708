"""The only admin, restored from before her own change of hubs, is told that her work is left at the deserted hub, if she first meets a colleague who was away.

Cause: `Mailbox::note_first_visit` doubts the hub only while the copy `must_listen`, and a sync with any member ends that.
Fix: remember that the copy was restored until each of its hubs has had a first visit.
Needs: cc

Fails with: Ben never gets it
"""
from disks import *
from hubs import *
from office import *


def story():
    old, new = Hub("old"), Hub("new")
    ann, ben, cy = office([old], "Ben", "Cy")
    ben.type("Ben's ")
    visit(ben, ann, cy)
    ann.ask("bundle", "write", "d", PLACE / "early")
    ann.ask("hubs", "d", "--add", new.address, "--remove", old.address)
    visit(ann, ben, ann, ben)
    for days in 15, 16, 34:
        days_pass(days, old, new)
        visit(ann, ben)
    (PLACE / "passphrase").write_text("four unrelated words here")
    (PLACE / "phrase").write_text(ann.ask("seal", "--new-passphrase-file", PLACE / "passphrase")["phrase"])
    shutil.rmtree(ann.home)
    ann.ask("recover", "--phrase-file", PLACE / "phrase")
    ann.ask("bundle", "read", PLACE / "early")
    if FAULT:
        meet(ann, cy)
    ann.show("sync", "d")
    ann.type("IMPORTANT ")
    is_left = sync_says_left(ann)
    visit(ben, ann, ben)
    if is_left and "IMPORTANT" not in ben.cat():
        yield "Ann is told that her work is left at the hub, and Ben never gets it"


tell(story)
