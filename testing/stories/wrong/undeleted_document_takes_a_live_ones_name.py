"""Bringing back a deleted "Defence" renames the present "Defence" to "Defence (2)", so `cat`, `edit` and `export` of that name reach the old draft.

That happens in half of cases, as ids fall, so the story has sixteen. An exhibit that is brought back is given a free name, for this very reason.

Promises: 53 (a deleted document can be brought back), 70.
Right result: the document that was listed all along keeps its name.
Cause: tideline editor/filing.rs:75-77 does not see whether the name is free, as exhibits/changes.rs:64-66 does, and tideline-core
dossier/content.rs:69-70 gives a name to the lowest id.
Fails with: of 16 names, `cat` now gives the old draft
Known issue: Programs and commands
"""
from office import *
from texts import *
from clients import *

NAMES = [f"Defence {it}" for it in range(16)]


def story():
    (ann,) = team("Notes.")
    apart(ann)
    for name in NAMES:
        draft = make(ann, name, ["We admit the debt."])
        ask(ann, "filing", {"delete": {"document": draft}})
        make(ann, name, ["We deny the debt."])
        if FAULT:
            ask(ann, "filing", {"recover": {"document": draft}})
    if taken := [name for name in NAMES if ann.cat(name) != "We deny the debt."]:
        yield f"for {len(taken)} of 16 names, `cat` now gives the old draft: {ann.cat(taken[0])!r}"


tell(story)
