"""A clause was moved while a colleague typed a figure in it. The price was left as "£13,", the "750" ended another clause, and nothing was marked.

Both are online. Ben types 13,750 over the price, and after his comma Ann presses Alt+Down in that clause.
With CONTROL=1 she waits until he has finished.

Promise: 61.
Right result: the figure is whole, or both places are marked.
Cause: a move deletes the clause and inserts a copy, so Ben's cursor stayed where the clause had been. He had seen the move by his next key, so no edits crossed.
Needs: chromium
"""
from office import *
from clients import make
from bargaining import *

GOODS, PRICE, HOURS, LAW = "The Seller supplies washed sand.", "The price is £12,500 for each delivery.", "Deliveries end at 5 pm.", "English law applies."


def story():
    ann, ben = founder("Ann"), Peer("Ben")
    make(ann, "supply", [(CLAUSE, it) for it in (GOODS, PRICE, HOURS, LAW)])
    ann.invite(ben)
    ben.up()
    browser = Desk()
    hers, his = Editor(browser), Editor(browser)
    hers.write_in(ann, "supply")
    his.write_in(ben, "supply")
    in_step = lambda: hers.lines() == his.lines() and hers.shows(ann, "supply") and his.shows(ben, "supply")
    is_refused = lambda: hers.js("!!document.querySelector('.notices .notice')")
    his.select_words("12,500")
    his.type_keys("13," if FAULT else "13,750")
    his.wait(in_step)
    hers.stretch(("The price", 2))
    hers.keys("Alt+ArrowDown")
    hers.wait(lambda: in_step() and ("The price" in his.lines()[2][1] or is_refused()))
    his.type_keys("750" if FAULT else "")
    his.wait(in_step)
    his.settle(4)
    print(*his.numbered(), sep="\n")
    right = sorted([GOODS, PRICE.replace("12,500", "13,750"), HOURS, LAW])
    lines = [text for _, text in his.lines()]
    odd = [it for it in lines if it not in right]
    assert odd or sorted(lines) == right, lines
    for peer in ann, ben:
        unmarked = [it for it in odd if it[:16] not in words_in(marks(peer))]
        if unmarked:
            yield f"{peer.name} reads {unmarked} with no mark"
            return


tell(story)
