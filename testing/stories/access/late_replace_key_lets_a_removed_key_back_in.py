"""A trustee who ran `replace-key` late made an admin again of the new key, which a quorum had since voted out.

The manual has each trustee run it once, with the same arguments. Ann, Ben and Cat do, and later vote the new key out. Eve, back from
leave, does her part of the replacement. With CONTROL=1 she runs nothing.

Right result: nothing is granted. Letting a removed key back in is for `grant`.
"""
from office import *
from acts import board, meet, role


def story():
    ann, ben, cat, eve, dee = board("Ann Ben Cat Eve Dee", "Ann Ben Cat Eve Dee")
    new = Peer("New")
    for words in ("replace-key", "d", dee.key, new.key), ("vote-out", "d", new.key):
        for trustee in ann, ben, cat:
            trustee.ask(*words)
            meet(ann, ben, cat)
    meet(ann, ben, cat, eve)
    assert role(eve, new) is None, "the new key was not removed"
    if FAULT:
        eve.show("--json", "replace-key", "d", dee.key, new.key)
    meet(ann, eve)
    if now := role(ann, new):
        yield f"the key that the trustees voted out is back, as {now}"


tell(story)
