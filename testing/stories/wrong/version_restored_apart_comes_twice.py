"""Ann and Ben restore one version while apart. They then read "400400 pounds", and a clause twice. Both are marked.

Right result: the version, once.
Fails with: both restored one version, and read
Known issue: A version restored twice
"""
from office import *
from clients import apart, id_of, name_version, restore
from texts import change, hear, meet, team

LEASE = "The fee is 400 pounds.\nThe tenant may keep pets.\nNotice is in writing.\n"


def story():
    ann, ben = team(LEASE, "Ben")
    apart(ann, ben)
    version = name_version(ann, "As filed")
    change(ann, "400", "975")
    change(ann, "The tenant may keep pets.\n", "")
    hear(ben, ann)
    for peer in (ann, ben) if FAULT else (ben,):
        restore(peer, id_of(peer), version)
    meet(ann, ben)
    if ann.cat() != LEASE:
        yield f"both restored one version, and read {ann.cat()!r}"


tell(story)
