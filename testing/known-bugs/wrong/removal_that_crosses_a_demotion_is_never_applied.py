"""Someone whom one admin demotes while another removes her is only ever warned of that, and can go on writing.

Cause: the remover might have had notice of the demotion's revocation, so the removal's past is withheld (`access/repeated.rs`).
Fix: have a revocation say which revocations its author knew by notice, or withhold only on a laptop that had such a notice.

Fails with: never applies her removal
"""
from disks import *
from office import *


def story():
    ann = offline_founder("Ann")
    cat, eve = Peer("Cat"), Peer("Eve")
    ann.grant(cat, "admin")
    ann.grant(eve, "admin")
    carry(ann, cat, eve)
    if FAULT:
        cat.ask("grant", "d", eve.key, "--role", "editor", "--yes")
    ann.type("Before the removal. ")
    ann.ask("revoke", "d", eve.key)
    carry(cat, ann)
    carry(ann, cat)
    assert eve.key not in ann.ask("members", "d")["members"]
    for host in ann, cat, ann:
        meet(eve, host)
    eve.show("status", "d")
    eve.show("members", "d")
    if eve.show("edit", "d", "story", "--at", 0, "--insert", "In vain. ").returncode == 0:
        yield "Eve's laptop never applies her removal: it says that she is an editor, and saves her edit"


tell(story)
