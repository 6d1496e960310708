"""Bob, who has not heard of his removal, lets Eve in. She writes a line and leaves it at the hub. Ann never collected it, though a direct sync would have
kept it as excluded work.

Promises: 19 (excluded work is kept), 23.
Right result: Ann has Eve's line among the excluded work.
Cause: a visit asked only for the parcels of people with a standing, and Eve's grant had fallen with Bob's seat.
"""
from office import *
from hubs import Hub, newcomer, office, visit


def story():
    ann, bob = office([Hub()], "Bob")
    ann.grant(bob, "admin")
    visit(ann, bob)
    ann.ask("revoke", "d", bob.key)
    eve = newcomer(bob, "Eve")
    eve.type("It was 900. ")
    visit(eve, ann, ann)
    assert ann.cat() == "start"
    if not ann.ask("excluded", "d", "--by", eve.key)["passages"]:
        yield "Eve cannot hand in her excluded line"


tell(story)
