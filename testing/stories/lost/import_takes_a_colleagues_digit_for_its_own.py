"""Ben makes 12 months into 18, by typing over the 2. Ann makes it 8 in a file that she exported earlier. Her import leaves "8 months", with no mark or warning.

Promise: 67 (colleagues' edits stay; CLI: "and collisions are marked").
Right result: the sentence is marked, with 8 and 18 on offer.
Cause: tideline content/documents/merge.rs `made_already` finds that what was typed there since spells her new word, and takes Ben's 8 for her own change, although
he kept the 1. It then deletes that as if she had seen his edit.
CONTROL=1: she makes it 6.
"""
from office import *
from texts import *

LEASE = "The lease runs for {} months from May.\nNotice is in writing.\n"


def story():
    ann, ben = team(LEASE.format(12), "Ben")
    folder = PLACE / "work"
    ann.ask("export", "d", folder)
    (folder / "story.md").write_text(LEASE.format(8 if FAULT else 6))
    change(ben, "2", "8", after="for 1")
    hear(ann, ben)
    ann.show("import", "d", folder)
    hear(ben, ann)
    if text := unmarked(ben, "for 18 months"):
        yield f"Ben's 18 months is gone, unmarked: {text.splitlines()[0]!r}"


tell(story)
