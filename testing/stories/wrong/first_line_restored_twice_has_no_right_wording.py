"""Ann adds a word to the first line, while Ben deletes that line. Both choose her wording, apart. The line is then garbled and marked, but one wording leaves a blank line and the other a line with only a full stop.

With CONTROL=1 only Ann chooses.
Promises: 34.
Right result: some wording gives her line once, and no other.
"""
from clients import apart, ask
from office import FAULT, Peer, tell

FIRST, REST = "The rent is 400 pounds.\n", "The term is five years.\nEnglish law applies.\n"
HERS = FIRST.replace(".", " net.") + REST


def choose(peer, card, wording):
    ask(peer, "choose", {"collision": card["id"], "document": card["document"], "wording": wording})


def take_hers(peer):
    (card,) = ask(peer, "collisions")["listed"]
    choose(peer, card, next(nth for nth, it in enumerate(card["wordings"]) if "net" in it["text"]))


def story():
    ann, ben = Peer("Ann"), Peer("Ben")
    ann.ask("new", "d")
    ann.type(FIRST + REST)
    apart(ann)
    ann.invite(ben)
    ann.type(" net", at=FIRST.index("."))
    ben.ask("edit", "d", "story", "--at", 0, "--delete", len(FIRST))
    ben.ask("sync", "d", "--with", ann.address)
    apart(ben)
    for peer in [ann, ben][: 1 + FAULT]:
        take_hers(peer)
    ben.ask("sync", "d", "--with", ann.address)
    cards = ask(ann, "collisions")["listed"]
    if cards:
        # Where one wording has her whole sentence, it is the best that is on offer.
        choose(ann, cards[0], next((nth for nth, it in enumerate(cards[0]["wordings"]) if "net." in str(it)), 0))
    if ann.cat() != HERS:
        yield f"no wording gives her text: the best leaves {ann.cat()!r}"


tell(story)
