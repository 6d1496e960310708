"""Ben removes the editor Mal. Meanwhile Ann, his senior, removes Ben. Once they have met, Mal is an editor again.
With CONTROL=1 Ann has heard of Mal's removal before she removes Ben.

Promise: 15 (after "final", nothing that the removed person signs counts).
Limit: docs/LIMITS.md, "A junior's removal lapses".
Right result: Ben is told that it can lapse, and never that it is final. It lapses only if Ann had not heard of it, and she is then told.
"""
from office import *
from acts import board, carry, meet


def story():
    ann, ben, mal = board("Ann Ben", trustees="Ann", editors="Mal")
    said = ben.run("revoke", "d", mal.key, "--yes").stdout + ben.run("members", "d").stdout
    if "final" in said or "lapses" not in said:
        yield f"Ben is told of a removal that can lapse: {said}"
    if not FAULT:
        carry(ben, ann)
    ann.ask("revoke", "d", ben.key)
    mal.type("LATER ")
    meet(ann, ben, mal)
    is_told = any(it["concern"] == "lapsed" for it in ann.ask("status", "d")["alerts"])
    if not ("LATER" in ann.cat()) == is_told == bool(FAULT):
        yield f"Ann reads {ann.cat()!r}, and is {'' if is_told else 'not '}told of a lapse"


tell(story)
