"""Ann restores her home from a stick, whose file system keeps no modes, so its folders come back as 755 and its files as 644. Tideline notices that it is
a copy and runs in it, but never makes it private again, and says nothing. Any other user of the computer can take her key and read her dossiers, new text too.
The record of each run's token is overwritten in place, so it stays readable as well, even in a sealed home.

Promise: 29, 14 and 36. Restoring a copy of a home is safe, and a stranger gets nothing. A home is made private to its user.
Right: once a command has opened the home, no other user can read it.
Cause: store home.rs:51-55 sets the mode only of a home that declares no format; records.rs:64 keeps a record's mode.
Needs: root
Fails with: another user copies her home, and reads
"""
from office import *
from disks import *
from upkeep import Folder

NOBODY = {"user": 65534, "group": 65534, "extra_groups": []}


def story():
    ann = offline_founder("Ann")
    restore(ann, back_up(ann))
    for path in [ann.home, *ann.home.rglob("*")] if FAULT else []:
        path.chmod(0o755 if path.is_dir() else 0o644)
    ann.up()
    ann.type("The source is the harbour master. ")
    ann.stop()

    PLACE.chmod(0o755)
    theirs = PLACE / "another user's"
    theirs.mkdir()
    os.chown(theirs, NOBODY["user"], NOBODY["group"])
    subprocess.run(["touch", theirs / "trial"], check=True, **NOBODY)
    subprocess.run(["cp", "-r", ann.home, theirs / "copy"], capture_output=True, **NOBODY)
    if text := Folder(theirs / "copy").cat():
        yield f"another user copies her home, and reads {text!r}"


tell(story)
