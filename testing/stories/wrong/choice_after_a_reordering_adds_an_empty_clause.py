"""Taking a colleague's wording after a reordering added an empty sub-clause, relettered the others, and cleared the mark.

Apart, Ann presses Alt+Down twice in (a), and Ben changes 850 to 970 in (b). They meet, and Ann takes Ben's wording wherever one is offered.
With CONTROL=1 Ann moves nothing.

Promises: 60 (a choice changes nothing else), 61.
Right result: three sub-clauses in Ann's order, with £970, on both laptops. It does not matter whether there was a mark to settle.
Cause: the lines of the list were one sentence, and Ben's wording of them had the line feed of the moved clause without its words.
Needs: chromium
"""
from office import *
from texts import meet, team
from clients import apart, make
from bargaining import *

LEASE = [
    (CLAUSE, "The Tenant shall pay:"),
    (SUB_CLAUSE, "a service charge of £3,200 a year;"),
    (SUB_CLAUSE, "insurance of £850 a year; and"),
    (SUB_CLAUSE, "interest at 5% on late sums."),
    (CLAUSE, "The rent is reviewed every 3 years."),
]


def story():
    ann, ben = team("start", "Ben")
    apart(ann, ben)
    make(ann, "lease", LEASE)
    meet(ann, ben)
    browser = Desk()
    hers, his = Editor(browser), Editor(browser)
    hers.write_in(ann, "lease")
    if FAULT:
        hers.stretch(("a service charge", 3))
        hers.keys("Alt+ArrowDown", "Alt+ArrowDown")
        hers.wait(lambda: hers.numbered()[3] == "(c) a service charge of £3,200 a year;" and hers.shows(ann, "lease"))
    right = [it.replace("850", "970") for it in hers.numbered()]
    his.write_in(ben, "lease")
    his.select_words("850")
    his.type_keys("970")
    his.wait(lambda: "£970 a year" in ben.cat("lease"))
    meet(ann, ben)
    bens = lambda mark: next((nth for nth, it in enumerate(mark["wordings"]) if ben.key in words_in(it["authors"])), None)
    print(*settle(ann, bens), sep="\n")
    meet(ann, ben)
    for peer, page in (ann, hers), (ben, his):
        page.wait(lambda: page.shows(peer, "lease"))
        if not until(lambda: page.numbered() == right, 3):
            yield f"with {len(marks(peer))} marked, {peer.name} reads {page.numbered()}"
            return


tell(story)
