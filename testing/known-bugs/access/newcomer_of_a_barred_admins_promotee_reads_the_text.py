"""A laptop that has lost an admin's removal sends new text to a new key, if that admin's promotee lets it in and a colleague removes it.

Cause: `Bars::review_denials` looks only at further seats, and `admit_newcomers` takes a first seat from anyone who is not barred.
    The seat and its closing come at once, so the key is never seen as restored.
Fix: deny text for a first seat too, if its grant is unfounded.

Fails with: the new key reads
"""
from disks import *
from office import *


def story():
    ann = offline_founder("Ann")
    bob, sam, cat, ed, puppet = map(Peer, ["Bob", "Sam", "Cat", "Ed", "Puppet"])
    for person, role in (bob, "editor"), (sam, "admin"), (cat, "admin"), (ed, "reader"):
        ann.grant(person, role)
    carry(ann, bob, sam, cat, ed)
    ann.ask("revoke", "d", sam.key)
    removal = written_by(bob, lambda: carry(ann, bob))
    if FAULT:
        spoil(bob, removal)
        for notices in bob.home.glob("records/*.notices*"):
            notices.unlink()
        bob.show("accept-loss", "d", "--yes")
    bob.type("SECRET ")
    sam.grant(ed, "admin")
    carry(sam, ed)
    admit(ed, puppet)
    carry(bob, cat)
    carry(ed, cat)
    cat.show("revoke", "d", puppet.key, "--yes")
    carry(cat, bob)
    assert puppet.key not in bob.ask("members", "d")["members"] and "SECRET" not in puppet.cat()
    meet(puppet, bob)
    if "SECRET" in puppet.cat():
        yield "the new key reads what Bob wrote knowing of Sam's removal, and it was his laptop that sent it"


tell(story)
