"""A spoilt block makes a laptop serve someone whose removal is waiting at its hub.

Ann's removal of Dee is left at the hub. Ben's disk spoils a block that is older than the listing of that hub. His peer starts, asks no hub, and sends Dee
what he has typed since.
With CONTROL=1 the spoilt block is newer than the listing.

Promises: 118 (hubs are asked for removals before anyone is served), 89.
Right result: he hears the hub first, and Dee gets nothing new.
Cause: node mail/gate.rs, `holds_peers_back` waits only for the hubs whose listing is applied.

"""
from office import *
from disks import *
from hubs import Hub, sync_says_left, visit


def story():
    hub, ann, ben, dee = Hub(), offline_founder("Ann"), Peer("Ben"), Peer("Dee")
    admit(ann, ben, dee)
    ann.put("older", prose(0.1))
    older = written_by(ben, lambda: carry(ann, ben))
    ann.ask("hubs", "d", "--add", hub.address)
    carry(ann, ben, dee)
    visit(ann, ben, dee, ann)
    ann.put("newer", prose(0.1))
    newer = written_by(ben, lambda: visit(ann, ben, dee))
    ann.ask("revoke", "d", dee.key)
    assert sync_says_left(ann)
    spoil(ben, older if FAULT else newer)
    assert ben.ask("status", "d")["damage"]
    ben.type("The source is Kim. ")
    ben.up()
    dee.show("sync", "d", "--with", ben.address)
    if "Kim" in dee.cat():
        yield f"Dee reads {dee.cat()!r}, though her removal was waiting at the hub"


tell(story)
