"""A full hub pushes out a new colleague's work. Someone who was away when she was invited then syncs, lacks that work, and is told of no gap.

Promise: 117 (a laptop that missed parcels says "may lack work"). The right result: he has her work, or `sync` says that he may lack some.
Cause: hub mailbox/losses.rs:38-43 marks a loss only for audiences that include its poster, and listing.rs:37-43 answers for the audience that
the caller knew before this visit. So mailbox mailbox.rs:160 opens no gap, and by the time that he knows her, his cursor is past the loss.
Needs: a gigabyte of disk
Fails with: does not say that he may lack work
Known issue: Reports about hubs
"""
from office import *
from hubs import *


def story():
    hub = Hub("hub", "--mailbox-gigabytes", 1)
    ann, ben = office([hub], "Ben")
    cat = newcomer(ann, "Cat")
    if not FAULT:
        visit(ben)
    hub.leave_room(6)
    cat.put("report", noise(6))
    assert sync_says_left(cat)

    # Another office's work needs the room.
    zoe = Peer("Zoe")
    zoe.ask("new", "d", "--hub", hub.address)
    zoe.grant(Peer("Yan"))
    zoe.put("report", noise(3))
    assert sync_says_left(zoe)

    answers = [ben.show("sync", "d") for _ in range(2)]
    assert cat.key in ben.ask("members", "d")["members"]
    has = len(ben.cat("report"))
    print(f"Ben has {has} of {len(noise(6))} characters")
    if has < len(noise(6)) and answers[0].returncode == 0 and "lack" not in answers[0].stdout + answers[0].stderr:
        yield "Cat's report was pushed out of the hub, and Ben's `sync` does not say that he may lack work"


tell(story)
