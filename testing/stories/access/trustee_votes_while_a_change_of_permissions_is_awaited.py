"""Ann shows Ben a change of permissions in a sync that breaks off. He then voted at once, though for all he knew it was his own forgotten vote,
or one that his must agree with. With CONTROL=1 the rest has reached him.

Promises: 15, 16.
Right result: his vote waits for it, unless he is voting out Ann, who could otherwise put that off for ever.
Cause: only a home that knew itself for a copy put off a vote (journal/forgotten-votes.md).
"""
from collections.abc import Iterator

from office import *
from acts import board
from disks import carry, little_room


def story() -> Iterator[str]:
    ann, ben, cat = board("Ann Ben Cat", trustees="Ann Ben Cat")
    cat.put("archive", prose(2))
    carry(cat, ann)
    newcomer = Peer("Dee")
    ann.grant(newcomer)
    ben.up("--manual", preexec_fn=little_room)
    assert ann.show("sync", "d", "--with", ben.address).returncode != 0
    assert until(lambda: "awaited" in ben.ask("status", "d"))
    ben.stop()
    assert newcomer.key not in ben.ask("members", "d")["members"]
    if not FAULT:
        carry(ann, ben)
    vote = ben.show("vote-out", "d", cat.key, "--yes")
    if ("has yet to arrive" in vote.stdout + vote.stderr) != bool(FAULT):
        yield "Ben's vote did not wait for just what he had been shown"
    if FAULT and ben.show("vote-out", "d", ann.key, "--yes").returncode != 0:
        yield "Ann has put off the vote on her own removal"


tell(story)
