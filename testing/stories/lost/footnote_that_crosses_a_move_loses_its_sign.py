"""A footnote that is added as a colleague moves its clause is cut off. The clause has a bare dagger, and nothing is marked.

Both are connected. Ben adds a footnote in clause 4. Ann presses Alt+Up in it when it has reached her peer and not yet her page,
which the story forces by holding that message. With CONTROL=1 her page shows the footnote before she moves the clause.

Right result: the sign still refers to the note, or the place is marked.
Needs: chromium
"""
from office import *
from screens import *

RENT, INTEREST = "The rent is £40,000 a year.", "Interest on late sums runs at 4% a year."
CAP, LAW, NOTE = "The Landlord's liability is capped at £5,000.", "English law governs this lease.", "Save for fraud."


def story():
    browser, ann, ben = Desk(), founder("Ann"), Peer("Ben")
    make_lease(ann, [RENT, "The Tenant shall pay a deposit of £9,000.", INTEREST, CAP, LAW])
    ann.invite(ben)
    ben.up()
    at_editors(browser, ann, ben)

    def add_note():
        ben.page.stretch(("is capped", len("is capped")))
        ben.page.keys("Control+Alt+f")
        assert until(lambda: SIGN in ann.cat("lease"), 30), "his sign did not reach her laptop"
        ben.page.type_keys(NOTE)
        assert until(lambda: NOTE in ann.cat("lease"), 30), "his note did not reach her laptop"

    if not FAULT:
        add_note()
        ann.page.wait(lambda: ann.page.shows(ann, "lease"))
    ann.page.stretch(("The Landlord", 2))
    with ann.page.news_held():
        if FAULT:
            add_note()
        ann.page.keys("Alt+ArrowUp")
    assert until(lambda: "liability" in ben.cat("lease").split("\n")[2], 30), "the clause did not move"
    ann.page.settle()
    assert agree(ann, ben, within_s=30)

    text, looks = slots(ann, id_of(ann, "lease"))
    print(text)
    if not any(looks["note"][slot] for slot, it in enumerate(text, 1) if it == SIGN) and not marks(ann):
        yield f"the dagger in {text.splitlines()[2]!r} refers to no note, and nothing is marked"


tell(story)
