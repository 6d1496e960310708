"""Ann removes Ben, who never fetched the deed. Her home is then restored from an earlier backup. `status` says that it sends nothing until it has heard
from a colleague or a hub, and goes on saying so, yet Ben's `fetch` gets the whole deed from it.

Promise: 91 and 74. A restored home sends nothing until it hears a member or hub; a removed person gets no exhibit.
Right: no exhibit leaves a copy that must still listen.
Cause: node exhibits/serving.rs:169-172 asks only whether the copy is complete and lists him; dossier/summary.rs:96-105 does not carry `must_listen`.
Fails with: Ben, who was removed, fetches the deed from a restored home that has
"""
from office import *
from disks import back_up, restore
from moves import attach, fetch


def story():
    ann, ben = founder("Ann"), Peer("Ben")
    ann.invite(Peer("Cy"))
    deed = attach(ann)
    ann.invite(ben)
    ann.stop()
    backup = back_up(ann)
    ann.ask("revoke", "d", ben.key)
    if FAULT:
        restore(ann, backup)

    ann.up("--manual")
    fetched = fetch(ben)
    ann.show("status", "d")
    if fetched == deed:
        yield "Ben, who was removed, fetches the deed from a restored home that has heard nobody"


tell(story)
