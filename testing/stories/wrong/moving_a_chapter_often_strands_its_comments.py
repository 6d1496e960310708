"""A chapter of 23 kB that is moved up and down ten times loses its comments' places, and so do other documents' moved clauses.

Ann works alone, and only cuts and pastes. The comments follow the chapter eight times. After that they quote nothing, and sit where the
chapter first was, though their words all show. Comments in the lease, on clauses that were moved just once, come adrift with them.
Five moves are enough if the chapter is most of a long document. The control moves it twice.

Promise: 52 (comments follow moved text).
Right result: every comment quotes the words that it was made on.
Cause: tideline-core dossier/merge/collision/trail.rs:65-74. One budget of steps, in proportion to the text that shows, serves all of a person's
comments (dossier/content.rs:167-172), and every move on the way is charged for its whole cut (trail.rs:203, :223). Once it has run out, none is followed.
Fails with: of 20 in another document, no longer quote their words
Known issue: Moved clauses
"""
from office import *
from texts import *
from clients import *

MOVES = 10 if FAULT else 2


def move(peer, name, words, before):
    ask(peer, "edit", {"document": name, "at": peer.cat(name).index(words), "delete": len(words)})
    ask(peer, "edit", {"document": name, "at": peer.cat(name).index(before), "insert": words})


def story():
    lines = prose(0.05).splitlines(True)[:500]
    clauses = [f"The tenant shall pay for item {nth} within {nth + 10} days.\n" for nth in range(20)]
    (ann,) = team("".join(lines) + "The end.")
    ann.put("lease", "".join(clauses) + "English law applies.\nSigned.")
    apart(ann)
    for name, chosen in ("story", lines[:250:25]), ("lease", clauses):
        for line in chosen:
            comment(ann, line.strip(), line.strip(), name)
    move(ann, "lease", "".join(clauses), "Signed.")

    def adrift(name):
        return sum(it["quote"] != it["remarks"][0]["text"] for it in ask(ann, "comments") if it["document"] == id_of(ann, name))

    for nth in range(MOVES):
        move(ann, "story", "".join(lines[:250]), lines[250] if nth % 2 else "The end.")
        print(f"after {nth + 1} moves, {adrift('story')} comments of the chapter and {adrift('lease')} of the lease have lost their words")
    assert ann.cat() == "".join(lines) + "The end."
    if adrift("story") or adrift("lease"):
        yield f"{adrift('story')} of the chapter's 10 comments, and {adrift('lease')} of 20 in another document, no longer quote their words"


tell(story)
