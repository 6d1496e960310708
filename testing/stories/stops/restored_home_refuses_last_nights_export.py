"""Ann's disk dies. She restores last week's home, and imports last night's export to get her week's work back. It was refused, as being of a version
that this computer does not hold, though no colleague has that version. With CONTROL=1 the backup has the version, and the work was done in the folder.

Promises: 67, 29.
Right result: her text comes back, and Ben's edit stays.
Cause: an import needed every operation that the folder was exported beside.
"""
from office import *
from texts import change, team
from disks import back_up, carry, restore


def story():
    ann, ben = team("The claim is denied.\nCosts are reserved.\n", "Ben")
    backup, folder = back_up(ann), PLACE / "folder"
    if FAULT:
        change(ann, "denied", "admitted")
    ann.ask("export", "d", folder)
    if not FAULT:
        (folder / "story.md").write_text("The claim is admitted.\nCosts are reserved.\n")
    restore(ann, backup)
    change(ben, "reserved", "awarded")
    carry(ben, ann)
    ann.show("import", "d", folder)
    if ann.cat() != "The claim is admitted.\nCosts are awarded.\n":
        yield f"last night's export does not bring Ann's work back, and the story reads {ann.cat()!r}"


tell(story)
