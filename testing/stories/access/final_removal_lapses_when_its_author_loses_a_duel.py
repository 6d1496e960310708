"""Ben removes the editor Mal, and is told that this is final. Meanwhile Ann, his senior, removes Ben. Once they have met, Mal is an editor again,
and what he writes counts. With CONTROL=1 Ann has heard of Mal's removal before she removes Ben.

Promise: 15 (after "final", nothing that the removed person signs counts).
Right result: a removal that was called final stands. One that can still lapse is called something else.
Cause: "final" means only that its subject cannot undo it (docs/RULE.md).
Fails with: Mal's removal was called final, and what he wrote afterwards counts
Known issue: Final removals
"""
from office import *
from acts import board, carry, meet


def story():
    ann, ben, mal = board("Ann Ben", trustees="Ann", editors="Mal")
    verdict = ben.ask("revoke", "d", mal.key)["removal"]
    if not FAULT:
        carry(ben, ann)
    ann.ask("revoke", "d", ben.key)
    mal.type("LATER ")
    meet(ann, ben, mal)
    if verdict == "final" and "LATER" in ann.cat():
        yield f"Mal's removal was called final, and what he wrote afterwards counts: {ann.cat()!r}"


tell(story)
