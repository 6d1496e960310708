"""Ann copies a file of an earlier export over a later one's and imports the folder. Ben's edit in between is undone, unmarked.

Cause: `.tideline-version` is the folder's, and a file does not say which export it came from. So it is compared with the later
version, and what it lacks of that reads as Ann's changes back.
"""
from office import *
from texts import *


def story():
    ann, ben = team("The fee is 400 pounds.\nThe pier was sold.\nWe file on Monday.\n", "Ben")
    earlier, later = PLACE / "earlier", PLACE / "later"
    ann.ask("export", "d", earlier)
    file = earlier / "story.md"
    file.write_text(file.read_text().replace("Monday", "Tuesday"))
    change(ben, "400", "900")
    hear(ann, ben)
    ann.ask("export", "d", later)

    shutil.copy(file, later)
    done = ann.show("import", "d", later if FAULT else earlier)
    assert FAULT or (done.returncode == 0 and "Tuesday" in ann.cat()), "Ann's change was not imported"
    if unmarked(ann, "900 pounds"):
        yield "Ben's figure is undone by a file in which Ann never touched it"


tell(story)
