"""A newcomer who has missed nothing is told that he may lack work, and cannot end a colleague's gap.

Ann lets Ben in by a bundle. He visits the hub, and then so does she. She is away for a month, while he goes on using it. Dee, a third member, has stopped coming.
From Ann's return on, both are told that they may lack work, and both their backups fail, however often they visit. With CONTROL=1 she visits just before him.

Promises: 117 (a gap ends when a colleague who missed none answers), 27.
Right result: Ben has no gap, and his answer ends Ann's, as it did before first visits had to be vouched for.
Cause: mailbox mailbox.rs `unvouched_through` is cleared only by a colleague's Copy or Report. Ben's own Report says that he is complete and has no gap,
so Ann's visit posts neither.

Needs: cc
"""
from office import *
from disks import carry
from hubs import Hub, days_pass, office, visit
from upkeep import nightly


def story():
    hub, ben = Hub(), Peer("Ben")
    ann, _ = office([hub], "Dee")
    ann.grant(ben)
    carry(ann, ben)
    visit(*([ben, ann] if FAULT else [ann, ben]))
    for days in 20, 12:
        ben.type("More. ")
        visit(ben)
        days_pass(days, hub)
    for _ in range(2):
        visit(*3 * [ben, ann])
        days_pass(2, hub)
    ben.show("sync", "d")
    if not nightly(ben)[1]:
        yield "Ben has missed nothing, and yet his backups fail"


tell(story)
