"""Ann deletes a clause while Ben moves it. Ben is removed, and Ann restores his work, so the clause is back with a mark. She chooses her deletion, and a blank line is left in its place, unmarked.

Promises: 60 (a choice changes nothing else), 61.
Right result: the lease reads as Ann had it.
Cause: the mark of tideline-core dossier/merge/collision/restored_moves.rs seems to cover the clause's words, but not the head of its line.
CONTROL=1: Ben is not removed, and his move simply arrives.
"""
from office import *
from texts import *

FEE = "The fee is 300 pounds each month.\n"


def story():
    ann, ben = team(f"The rent is due.\n{FEE}No pets are allowed.\nNotice is in writing.\nSigned by both.\n", "Ben")
    for who in ann, ben:
        change(who, FEE, "")
    change(ben, "", FEE, after="writing.\n")
    if FAULT:
        ann.ask("revoke", "d", ben.key)
    hear(ann, ben)
    if FAULT:
        ann.ask("restore", "d", "--by", ben.key)
    choose(ann, "")
    assert "fee" not in ann.cat()
    if "\n\n" in ann.cat() and not marks(ann):
        yield f"a blank line is left: {ann.cat()!r}"


tell(story)
