"""Compare and What changed show a new word as plain text although it is struck through, so the clause seems to say the opposite.

Ben adds "not" to "The landlord shall repair", and Cat strikes it through. Ann is shown "shall not repair", written by Ben, and nothing of
Cat's change. So too for the link, or the paragraph style, of any words that are new or changed.

Promises: 54 (every change, with its author), 63, 47 (formatting shows in old versions).
Right result: both comparisons say that "not" is struck through.
Cause: tideline-core dossier/formatting/reformatting.rs:44 and :73 ignore the formatting of replaced stretches, and tideline
editor/comparison.rs:35-47 gives a run none.
Fails with: and not that it is struck through
Known issue: Compare and What changed
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben, cat = team("The landlord shall repair the roof.", "Ben", "Cat")
    apart(ann, ben, cat)
    story = id_of(ann)
    change(ben, "", "not ", after="shall ")
    if not FAULT:
        hear(ann, ben)
    mark_read(ann)
    version = name_version(ann, "First draft")
    hear(cat, ben)
    emphasize(cat, story, "not", "strike")
    hear(ann, cat)
    assert reading(ann, story) == [("", "The landlord shall <strike>not</> repair the roof.")]
    for page, shown in ("What changed", what_changed(ann, story)), ("Compare", ask(ann, f"history/{story}/{version}/{operations(ann)}")):
        print(shown)
        if "strike" not in json.dumps(shown) and "struck" not in json.dumps(shown):
            yield f"{page} gives {[(it['fate'], it['text']) for it in runs(shown)]}, and not that it is struck through"


tell(story)
