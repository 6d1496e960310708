"""Ann names two people, two seconds apart. Bob gets both in one bundle, and dates the first with the time of the second. With CONTROL=1 he gets each by itself.

Right result: both laptops give each change of name the same time.

Fails with: dates the names
Known issue: The time of a change of name
"""
import time
from collections.abc import Iterator

from acts import board, carry
from clients import apart, ask
from office import FAULT, Peer, tell


def story() -> Iterator[str]:
    ann, bob = board("Ann Bob")
    ann.grant(Peer("Cy"))
    if not FAULT:
        carry(ann, bob)
    time.sleep(2)
    ann.grant(Peer("Dee"))
    carry(ann, bob)
    apart(ann, bob)
    hers, his = ([it["claimed_at_s"] for it in ask(peer, "permissions") if it["kind"] == "name" and it["name"] in ("Cy", "Dee")] for peer in (ann, bob))
    assert len(hers) == 2, hers
    if hers != his:
        yield f"Bob dates the names {his}, and Ann {hers}"


tell(story)
