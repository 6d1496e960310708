"""Dee saves a long transcript in many parts, and is removed. Ann takes only as much of that excluded work as its allowance permits, and passes it to Ben.
His `excluded` offers it with no word that it is a part. With CONTROL=1 Dee saved it all at once, so that the cut shows.

Promises: 1, 19, 85.
Right result: Ben is told that this may be only part of what Dee wrote.
Cause: a third peer sees a cut only in the middle of a large change (journal/bugs/removed_editors_work_cut_short_in_silence.md).
"""
from office import *
from clients import ask
from disks import admit, carry, meet, offline_founder


def is_warned(peer):
    return "only part of what Dee wrote" in peer.show("excluded", "d", "--skip", 1000).stdout


def story():
    ann, ben, dee = offline_founder("Ann"), Peer("Ben"), Peer("Dee")
    admit(ann, ben, dee)
    page = prose(0.05)
    dee.up("--manual")
    if FAULT:
        for nth in range(220):
            ask(dee, "filing", {"make": {"name": f"day {nth}", "text": page}})
    else:
        dee.put("transcript", page * 220)
    dee.stop()
    ann.ask("revoke", "d", dee.key)
    meet(dee, ann)
    assert is_warned(ann), "the transcript came whole"
    carry(ann, ben)
    if not is_warned(ben):
        yield "Dee's work was cut short, and Ben is offered it as whole"


tell(story)
