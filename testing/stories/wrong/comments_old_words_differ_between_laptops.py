"""Ann deletes a commented figure. Apart, Ben changes it and then deletes it. Their laptops quote different old words for the comment.

With CONTROL=1 he leaves it alone.
Right result: laptops with the same operations quote the same words.
"""
from clients import apart, ask, comment
from office import FAULT, Peer, tell

TEXT = "The rent is 400 pounds."


def story():
    ann, ben = Peer("Ann"), Peer("Ben")
    ann.ask("new", "d")
    ann.type(TEXT)
    apart(ann)
    comment(ann, "400", "Why?")
    ann.invite(ben)
    at = TEXT.index("400")
    ann.ask("edit", "d", "story", "--at", at, "--delete", 3)
    if FAULT:
        ben.type("5", at=at + 1)
        ben.ask("edit", "d", "story", "--at", at, "--delete", 4)
    ben.ask("sync", "d", "--with", ann.address)
    apart(ben)
    hers, his = (ask(peer, "comments")[0]["former_quote"] for peer in (ann, ben))
    if hers != his:
        yield f"the old words differ: {hers!r} and {his!r}"


tell(story)
