"""Two laptops with the same operations disagree for good on whether a guest's new key is barred.

Gus was let in by a barred admin. Ann keeps him, by a grant, while Ben replaces his key. Once they have met, both show one digest, but Ann's
laptop serves the new key and Ben's sends it nothing. With CONTROL=1 Ben has Ann's grant before he replaces the key.

Promises: 4 (the same operations show the same permissions, in any order of arrival), 8.
Right result: both laptops judge the new key alike.
Cause: tideline-core dossier/vouching.rs, `vouched_roles` reads the ledger once, in the order of arrival, and gives a new key only what its
predecessor had been given by then.

"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    _, ann, ben, mal = offline_office(Ben="admin", Mal="admin")
    barred, gus, laptop = map(Peer, ["MalsNewLaptop", "Gus", "GussNewLaptop"])
    ben.ask("replace-key", "d", mal.key, barred.key)
    ann.ask("revoke", "d", mal.key)
    assert carry(ben, barred)
    barred.grant(gus)
    assert carry(barred, ben) and carry(ben, ann) and carry(ann, ben)

    ann.ask("grant", "d", gus.key, "--role", "editor")
    assert FAULT or carry(ann, ben)
    ben.ask("replace-key", "d", gus.key, laptop.key)
    assert carry(ben, ann) and carry(ann, ben) and carry(ben, laptop) and agree(ann, ben)
    by_ben, by_ann = (reads_new_text(peer, laptop, "d", peer.name + "Wrote") for peer in (ben, ann))
    if by_ann != by_ben:
        yield f"with the same operations, only {'Ann' if by_ann else 'Ben'}'s laptop serves Gus's new key"


tell(story)
