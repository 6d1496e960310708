"""Ann corrects the rent to 900 in her exported file, and is told that it is saved. Ben had made the same correction. When his work is excluded, the rent is 400 again, unmarked.

Ann was never removed. Her file still says 900, and importing it again saves nothing. The figure is listed only as Ben's excluded work.

Promises: 1, 2 (only the rule may exclude an edit), 67 (CLI: an import is merged like work done offline).
Right result: the rent is 900, or the sentence is marked.
Cause: tideline content/documents/merge.rs `plan` signs nothing for a change that is `made_already`, and adopts the other person's characters, which can be excluded.
CONTROL=1: Ben's edit reaches her just after the import, and not just before.
"""
from office import *
from texts import *

LEASE = "The rent is {} pounds a month.\nNotice of {} days must be given.\n"


def story():
    ann, ben, cat = team(LEASE.format(400, 14), "Ben", admins=["Cat"])
    folder = PLACE / "work"
    ann.ask("export", "d", folder)
    (folder / "story.md").write_text(LEASE.format(900, 28))
    change(ben, "400", "900")
    if FAULT:
        hear(ann, ben)
    assert "Saved 1 document" in ann.show("import", "d", folder).stdout
    hear(ann, ben)
    cat.ask("revoke", "d", ben.key)
    meet(ann, cat)
    assert "28 days" in ann.cat()
    if text := unmarked(ann, "is 900 pounds"):
        yield f"Ann's saved figure is gone, unmarked: {text.splitlines()[0]!r}"


tell(story)
