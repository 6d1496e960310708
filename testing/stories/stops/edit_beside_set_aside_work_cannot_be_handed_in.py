"""Eve imports 4 MB and writes a sentence, and Fay adds a word to that. Ann, who has none of it, removes both. Eve hands her work in, well within her
allowance, and Ann restarts. No sync then brings Fay's one word, and Fay is told that she has "more than colleagues keep unasked". With CONTROL=1 Ann
does not restart, and it arrives.

Promises: 19 (excluded work is kept, and can be restored). PROTOCOL.md: a removed peer "can hand over its own work, which is kept, excluded, within an allowance".
Right result: Ann has Fay's word among the excluded work.
Cause: Eve's work was set aside, so Fay's past was declined, and it was loaded only for Eve herself.
"""
from office import *
from acts import board, carry


def story():
    ann, eve, fay = board("Ann", editors="Eve Fay")
    eve.put("report", prose(4))
    eve.type("The pier was sold. ")
    carry(eve, fay)
    fay.type("not ", at=len("The pier was "))
    for who in eve, fay:
        ann.ask("revoke", "d", who.key)

    ann.up("--manual")
    eve.ask("sync", "d", "--with", ann.address)
    if FAULT:
        ann.stop()
        ann.up("--manual")
    for _ in range(3):
        fay.show("sync", "d", "--with", ann.address)
    if not ann.ask("excluded", "d", "--by", fay.key)["passages"]:
        yield "Fay cannot hand in her one excluded word"


tell(story)
