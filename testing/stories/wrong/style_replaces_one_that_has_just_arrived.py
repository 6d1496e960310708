"""A paragraph's style simply replaced a colleague's that had reached the laptop, but not yet the page.

Right result: the paragraph is marked, and both styles are offered.
"""
from office import *
from clients import Live, apart, ask, formats, id_of, restyle
from texts import team


def story():
    ann, ben = team("Notice", "Ben")
    apart(ann, ben)
    page = Live(ann, id_of(ann))
    restyle(ben, id_of(ben), "Notice", "heading 1")
    ann.ask("sync", "d", "--with", ben.address)
    page.send({"type": "edit", "base": page.base, "steps": [], "formats": formats([("paragraph", 0, 1, "quote")])})
    assert page.hear("saved", "stale", "refused")["type"] == "saved"
    if [len(it["wordings"]) for it in ask(ann, "collisions")["listed"]] != [2]:
        yield "her style has replaced his with no mark"


tell(story)
