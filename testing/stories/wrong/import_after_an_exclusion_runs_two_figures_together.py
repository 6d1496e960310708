"""Ben makes the rent 900, and Ann exports. His edit is then excluded, so the rent is 400 again. Ann makes it 950 in her file. After her import it reads "950400 pounds", with no mark or warning.

Promises: 34 (a sentence that nobody wrote is marked), 67 (CLI: "collisions are marked").
Right result: the sentence is marked, or reads 950.
Cause: tideline-core dossier/merge/collision/recorder.rs `is_overtaken` looks only for counted edits since the folder's version, and not for a verdict that
has changed. Her edit is signed after the removal, so she passes for having seen the 400 come back.
CONTROL=1: the removal reaches her just after the import, and not just before.
"""
from office import *
from texts import *

LEASE = "The rent is {} pounds a month.\nNotice is in writing.\n"


def story():
    ann, ben, cat = team(LEASE.format(400), "Ben", admins=["Cat"])
    change(ben, "400", "900")
    hear(ann, ben)
    ann.ask("export", "d", PLACE / "work")
    (PLACE / "work/story.md").write_text(LEASE.format(950))
    cat.ask("revoke", "d", ben.key)
    if FAULT:
        hear(ann, cat)
    ann.show("import", "d", PLACE / "work")
    meet(ann, cat)
    if text := unmarked(cat, "is 950 pounds", "is 400 pounds"):
        yield f"{text.splitlines()[0]!r}, which nobody wrote, is unmarked"


tell(story)
