"""Ann imports a rent of 900 from one export, and Ben makes it 500. In a second, earlier export she puts in his 500 and imports, and later makes it 900. The lease then reads "The rent is  pounds", unmarked.

The import says "Saved 1 document", with no warning.

Promises: 67 (an import brings what you changed), 34 (a sentence that nobody wrote is marked).
Right result: the rent is 900, or the import is refused.
Cause: tideline content/documents/merge.rs `made_already` takes the deleted 900 of her first import for this change, and so inserts nothing. `plan` still
deletes the figure that it replaces.
CONTROL=1: she makes it 950 instead.
"""
from office import *
from texts import *

LEASE = "The rent is {} pounds a month.\nNotice of {} days must be given.\n"


def story():
    ann, ben = team(LEASE.format(400, 14), "Ben")

    def save(folder, *figures):
        (PLACE / folder / "story.md").write_text(LEASE.format(*figures))
        ann.show("import", "d", PLACE / folder)

    for folder in "stick", "desk":
        ann.ask("export", "d", PLACE / folder)
    save("desk", 900, 28)
    hear(ben, ann)
    change(ben, "900", "500")
    hear(ann, ben)
    save("stick", 500, 14)
    save("stick", 900 if FAULT else 950, 14)
    if "is  pounds" in ann.cat() and not marks(ann):
        yield f"the rent has no figure, and no mark: {ann.cat().splitlines()[0]!r}"


tell(story)
