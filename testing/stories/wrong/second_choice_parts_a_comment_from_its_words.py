"""Ann and Ben each move a clause that has a comment. Ann chooses the copy that the comment is not on, undoes that, and chooses the other. The comment is left with no words.

With CONTROL=1 she chooses the other at once.
Promises: 35.
Right result: the comment is on its word in the copy that stays.
"""
from clients import apart, ask, comment
from office import FAULT, Peer, tell

CLAUSE = "pay the rent of 400 pounds;\n"
TEXT = f"The tenant shall:\n{CLAUSE}insure the premises for 9000 pounds; and\nrepair the roof within 30 days.\nEnd."


def move(peer, before, clause):
    peer.ask("edit", "d", "story", "--at", TEXT.index(CLAUSE), "--delete", len(clause))
    peer.type(clause, at=peer.cat().index(before))


def choose(peer, author):
    (card,) = ask(peer, "collisions")["listed"]
    wording = next(nth for nth, it in enumerate(card["wordings"]) if it["authors"][0]["key"] == author.key)
    return ask(peer, "choose", {"collision": card["id"], "document": card["document"], "wording": wording})["op"]


def story():
    ann, ben = Peer("Ann"), Peer("Ben")
    ann.ask("new", "d")
    ann.type(TEXT)
    apart(ann)
    comment(ann, "rent", "Why?")
    ann.invite(ben)
    move(ann, "End", CLAUSE)
    ben.ask("edit", "d", "story", "--at", TEXT.index("400"), "--delete", 3, "--insert", "450")
    move(ben, "repair", CLAUSE.replace("400", "450"))
    ben.ask("sync", "d", "--with", ann.address)
    is_on_hers = ask(ann, "comments")[0]["at"] > ann.cat().index("repair")
    first, second = (ben, ann) if is_on_hers else (ann, ben)
    if FAULT:
        ask(ann, "unchoose", {"choice": choose(ann, first)})
    choose(ann, second)
    assert ann.cat().count("pay the rent") == 1
    if ask(ann, "comments")[0]["quote"] != "rent":
        yield "the comment has lost its words"


tell(story)
