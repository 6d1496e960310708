"""Ann's `bundle write` is killed just before it names its file, on a stick that has no nameless files, as FAT has none. The stick looks empty,
and she hands it on with the whole dossier in a hidden file. With CONTROL=1 the command is not killed.

Promises: 69 and 14.
Right result: whatever is left on the stick can be seen, and the next command that writes there clears it away.
Cause: every draft had a hidden name.
Needs: strace
"""
from office import *
from disks import offline_founder


def story():
    ann, stick = offline_founder("Ann"), PLACE / "stick"
    stick.mkdir()
    faults = ["open,openat:error=EOPNOTSUPP", *(["rename,renameat,renameat2:signal=KILL"] if FAULT else [])]
    strace = ["strace", "-f", "-qq", "-o", os.devnull, f"-P{stick}", f"-P{stick}/d.bundle", *(f"--inject={it}" for it in faults)]
    subprocess.run([*strace, *ann.command("bundle", "write", "d", stick / "d.bundle")], capture_output=True, timeout=60)
    (left,) = stick.iterdir()
    assert (left.name == "d.bundle") != FAULT
    if left.name.startswith("."):
        yield f"the stick looks empty, and holds {left.name}"
    ann.ask("bundle", "write", "d", stick / "next.bundle")
    if FAULT and left.exists():
        yield f"the next backup leaves {left.name} there"


tell(story)
