"""Ben strikes out one sentence and Cat the next. Compare and What changed say that Ben struck out both.

Promises: 54 (every change, with its author), 63.
Right result: each sentence is credited to the person who struck it out.
Cause: tideline-core dossier/formatting/reformatting.rs:83-87 joins neighbouring stretches of one value, and tideline editor/formats.rs:130
credits the whole to whoever formatted its first character.
Fails with: Cat struck out the landlord's duty, and
Known issue: Compare and What changed
"""
from office import *
from texts import *
from clients import *

FIRST, SECOND = "The tenant shall pay the rates.", "The landlord shall repair the roof."


def story():
    ann, ben, cat = team(f"{FIRST} {SECOND}", "Ben", "Cat")
    apart(ann, ben, cat)
    lease, version = id_of(ann), name_version(ann, "First draft")
    mark_read(ann)
    emphasize(ben, lease, FIRST + " " * FAULT, "strike")
    hear(cat, ben)
    emphasize(cat, lease, SECOND, "strike")
    hear(ann, cat)
    for page, shown in ("What changed", what_changed(ann, lease)), ("Compare", ask(ann, f"history/{lease}/{version}/{operations(ann)}")):
        print(shown)
        if not any("repair the roof" in it["text"] and cat.key in json.dumps(it) for it in shown["reformatted"]):
            yield f"Cat struck out the landlord's duty, and {page} credits that to Ben alone"


tell(story)
