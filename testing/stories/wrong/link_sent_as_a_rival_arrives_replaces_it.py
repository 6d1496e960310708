"""Ann's page sends a link just after Ben's link on the same word has reached her peer, and before she is shown it. Hers replaces his, unmarked.

Right result: the word is marked, as it is when his arrives a moment later.
"""
from office import *
from clients import Live, apart, emphasize, formats, id_of, reading
from texts import hear, marks, team


def story():
    ann, ben = team("The deed is filed.", "Ben")
    apart(ann, ben)
    document = id_of(ann)
    page = Live(ann, document)
    emphasize(ben, document, "deed", "link", "https://example.org/his")
    if FAULT:
        hear(ann, ben)
    page.send({"type": "edit", "base": page.base, "steps": [], "formats": formats([("link", 5, 9, "https://example.org/hers")])})
    assert page.hear("saved", "stale", "refused")["type"] == "saved"
    hear(ann, ben)
    if not marks(ann):
        yield f"one link has replaced the other, unmarked: {reading(ann, document)}"


tell(story)
