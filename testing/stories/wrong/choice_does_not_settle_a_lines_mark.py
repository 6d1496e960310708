"""`choose --as-it-is` says that it is saved, and the same mark is still there, often after many tries.

Ann drops a first clause while Ben adds one beneath it. That this is marked is known. But as ids fall, half the choices settle nothing, so the story
uses twelve documents.

Promise: 60 (one choice settles a collision for everyone).
Right result: after one choice for each mark, none is left.
Cause: tideline-core dossier/decide.rs:171 and :247 keep line records from the catalogue, so their `replaces` chains are never filed
(dossier/catalogue.rs:123-127). All have rank 0 (:142), and the choice's record prevails over the older "gone" only if its id is higher.
Fails with: every mark was settled by a choice that was saved, and
"""
from office import *
from texts import *
from clauses import *


def story():
    ann, ben = team("start", "Ben")
    ann.up("--manual")
    sentences = iter(prose(0.01).splitlines())
    names = [f"lease {nth}" for nth in range(12)]
    for name in names:
        make(ann, name, [("number 0", next(sentences).capitalize()) for _ in range(3)])
    hear(ben, ann)
    for name in names:
        first = ann.cat(name).split("\n")[0]
        change(ann, first + "\n", "", document=name)
        change(ben, "", ("\n" if FAULT else " ") + next(sentences).capitalize(), after=first, document=name)
    meet(ann, ben)

    for name in names:
        assert (marked := marks(ann, name))
        for _ in marked:
            for mark in marks(ann, name)[:1]:
                ann.ask("choose", "d", mark["id"], "--as-it-is")
    hear(ben, ann)
    if left := [name for name in names if marks(ann, name) or marks(ben, name)]:
        yield f"every mark was settled by a choice that was saved, and {len(left)} of {len(names)} documents are still marked"


tell(story)
