"""A spoilt block makes a laptop forget its hub, and so it is never mended.

Ben meets his colleagues only at a hub, which has all that his disk loses. The spoilt block is older than the listing of that hub, which therefore cannot
be applied. `sync` says that the dossier lists no hub, and tells him to have an admin list one.
With CONTROL=1 the spoilt block is newer than the listing.

Promises: 23, 33, 88.
Right result: he visits the hub that he has been using, and his copy is mended.
Cause: node mail/route.rs, `visited_hubs` goes by what is applied, and nothing keeps a damaged copy's hubs.

"""
from office import *
from disks import *
from hubs import Hub, visit


def story():
    hub, ann, ben = Hub(), offline_founder("Ann"), Peer("Ben")
    admit(ann, ben)
    ann.put("older", prose(0.1))
    older = written_by(ben, lambda: carry(ann, ben))
    ann.ask("hubs", "d", "--add", hub.address)
    carry(ann, ben)
    visit(ann, ben, ann)
    ann.put("newer", prose(0.1))
    newer = written_by(ben, lambda: visit(ann, ben))
    spoil(ben, older if FAULT else newer)
    assert ben.ask("status", "d")["damage"]
    visit(ben, ann, ben, ann)
    if ben.show("sync", "d").returncode:
        yield "Ben's copy is not mended, though the hub has all that it lost"


tell(story)
