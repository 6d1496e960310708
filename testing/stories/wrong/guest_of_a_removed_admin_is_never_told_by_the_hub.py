"""Someone who was invited by an admin who was being removed is never told, by a hub, that she is out. Every `sync` says that her work is left.

Ann removes Bob while offline. Bob, who has not heard, invites Eve, who joins by the hub. Once Ann has synced, Eve's grant is void for everyone.
Bob never comes again. However often Ann and Eve visit, Eve is an editor on her own laptop, with no warning, and nobody collects what she writes, even as excluded work.
With CONTROL=1 Ann syncs first, and removes both Bob and Eve.

Promise: 18 (a removed peer learns that it was removed, or is warned), 22, 19.
Right result: Eve's visit tells her that she is out, as `sync --with` any member does.
Cause: the holder of a grant that never passed has no standing. So mailbox collecting.rs `credit` (`is_other`) makes no recipient of her,
posting.rs `outsiders` leaves her no word, and mailbox.rs `posters` never asks for her parcels. Her own laptop goes by Bob's old labels.
"""
from office import *
from hubs import *


def story():
    ann, bob = office([Hub()], "Bob")
    ann.grant(bob, "admin")
    visit(ann, bob)
    if FAULT:
        ann.ask("revoke", "d", bob.key)
    eve = newcomer(bob, "Eve")
    ann.ask("sync", "d")
    if not FAULT:
        ann.ask("revoke", "d", bob.key)
        ann.ask("revoke", "d", eve.key)
    assert eve.key not in ann.ask("members", "d")["members"]

    for _ in range(3):
        eve.run("edit", "d", "story", "--at", 0, "--insert", "A day's work. ")
        visit(ann)
        says_left = sync_says_left(eve)
    eve.show("status", "d")
    print("Ann holds", ann.ask("status", "d")["excluded"], "excluded operations, and of Eve's words:", "day's work" in ann.run("excluded", "d").stdout)
    if says_left and eve.key in eve.ask("members", "d")["members"]:
        yield "after three rounds of visits Eve still takes herself for an editor, and is told that her work is left at the hub"


tell(story)
