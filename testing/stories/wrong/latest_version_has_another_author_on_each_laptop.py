"""Ann and Ben each edit the story while apart, and then meet. With the same operations and the same text, her history credits the present version
to him, and his credits it to her. With CONTROL=1 he has seen her edit before he makes his.

Promises: 63, 4.
Right result: both laptops name the same author.
Cause: a version's `author` is that of the edit which arrived here last.
"""
from office import *
from texts import change, hear, meet, team
from clients import apart, ask, id_of, operations


def story():
    ann, ben = team("The claim is denied.\nCosts are reserved.\n", "Ben")
    change(ann, "denied", "admitted")
    if not FAULT:
        hear(ben, ann)
    change(ben, "reserved", "awarded")
    meet(ann, ben)
    apart(ann, ben)
    hers, his = (ask(peer, f"history/{id_of(peer)}/{operations(peer)}") for peer in (ann, ben))
    assert hers["text"] == his["text"]
    if hers["author"] != his["author"]:
        yield "the two laptops credit the same version to different people"


tell(story)
