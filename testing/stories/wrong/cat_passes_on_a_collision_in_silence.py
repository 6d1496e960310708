"""`cat` gives "500900 pounds", which nobody wrote, with nothing on standard error. `export` warns of it, and `cat` does warn of lesser things, such as a lost number.

Promises: 34 (marked everywhere), 59; 70 does not list it.
Right result: the text is printed exactly, with a note on standard error.
Cause: cli commands/text.rs `cat` never calls `warn_of_collisions`.
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben = team("The rent is 400 pounds.", "Ben")
    change(ann, "400", "500")
    if FAULT:
        change(ben, "400", "900")
    meet(ann, ben)
    done = ann.show("cat", "d", "story")
    if marks(ann) and not done.stderr:
        yield f"cat gives {done.stdout!r} with no warning"
    # A large dossier that has just been loaded is surveyed in another way.
    ann.put("bulk", prose(0.2))
    ann.stop()
    if FAULT and "500" not in ann.show("cat", "d", "story").stderr:
        yield "cat gives it with no warning in a large dossier"
    if note := ann.run("cat", "d", "bulk").stderr:
        yield f"cat of another document says {note!r}"


tell(story)
