"""To undo a thief's deletion, Replace a lost key has only a moment that also excludes the owner's last words and the colleague whom he then invited.

Admin Gus types a sentence, and invites Cat, who writes. A thief deletes "not". Ann replaces the key as of the newest moment on offer.

Promises: 83 and 80 (the guide: "pick there the first words that you do not trust"), 17.
Right result: "not" is back, Cat is an editor, and her words and Gus's stay.
Cause: tideline editor/stints.rs:85 and :110-113 join an edit that inserts nothing to the stint before it, even across a grant, which :73 never reads.
Fails with: Cat, whom Gus invited before the theft, is thrown out
"""
from office import *
from texts import *
from clients import *
from drafting import *
from acts import role


def story():
    ann, gus = team("The fee is not refundable.", admins=("Gus",))
    cat, new = Peer("Cat"), Peer("New")
    gus.type("Agreed. ")
    gus.grant(cat)
    hear(cat, gus)
    cat.type("Checked by Cat. ")
    change(gus, "not ", "") if FAULT else gus.type("Forged. ")
    hear(ann, gus, cat)
    apart(ann)
    page = Desk()
    print(page.begin_replacing(ann, gus, new))
    page.pick_moment(0)
    page.click("^Replace the key")
    page.wait(lambda: role(ann, new))
    if role(ann, cat) != "editor":
        yield "Cat, whom Gus invited before the theft, is thrown out"
    if ann.cat().strip() != "Checked by Cat. Agreed. The fee is not refundable.":
        yield f"the text is {ann.cat()!r}"


tell(story)
