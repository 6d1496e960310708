"""Swapping two clauses in an exported file puts a comment on "the rent" onto "the county court", in the other clause.

Nothing is reworded, and nobody else edits. Of the 23 other orders of these four clauses, three misplace a comment or lose its text.

Promises: 52 (comments follow moved text), 67.
Right result: the comment quotes "the rent", in its clause's new place.
Cause: tideline content/diff.rs:43-47 pairs the two moved lines and keeps the words that they share, such as "the". tideline-core
dossier/merge/collision/trail.rs:117-119 then leaves the comment where it is, since its first letter still shows.
Fails with: the comment on 'the rent' now quotes
"""
from office import *
from texts import *
from clients import *

CLAUSES = [
    "The tenant shall pay the rent monthly.",
    "The landlord shall insure the building.",
    "Either party may give notice in writing.",
    "Disputes go to the county court.",
]


def story():
    (ann,) = team("\n".join(CLAUSES))
    apart(ann)
    comment(ann, "the rent", "The client does not accept this.")
    ann.ask("export", "d", PLACE / "folder")
    text = "\n".join(CLAUSES[it] for it in ((3, 1, 2, 0) if FAULT else (1, 2, 3, 0)))
    (PLACE / "folder" / "story.md").write_text(text)
    ann.ask("import", "d", PLACE / "folder")
    assert ann.cat() == text
    (thread,) = ask(ann, "comments")
    if (thread["quote"], thread["at"]) != ("the rent", text.index("the rent")):
        yield f"the comment on 'the rent' now quotes {thread['quote']!r}"


tell(story)
