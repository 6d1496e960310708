"""Ann's stick has no room for her film. Each backup stopped at that, so the small exhibits that came after it were never written,
though they would have fitted. With CONTROL=1 the film fits too.

Right result: the backup fails for want of the film, and holds all the rest.
"""
import subprocess
from collections.abc import Iterator

from disks import offline_founder
from moves import attach, fetch
from office import CLEANUP, FAULT, PLACE, tell
from upkeep import begin_backups, restored_laptop


def story() -> Iterator[str]:
    ann = offline_founder("Ann")
    begin_backups(ann)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", PLACE / "stick"], check=True)
    CLEANUP.append(lambda: subprocess.run(["umount", "-l", PLACE / "stick"]))
    ann.show("backup", "to", PLACE / "stick")
    # There are several, since the order in which they are written is not that of attaching.
    for nth in range(4):
        attach(ann, f"film {nth}", 5_000_000 if FAULT else 5_000)
    letters = {f"letter {nth}": attach(ann, f"letter {nth}", 1000) for nth in range(10)}
    if (ann.show("backup", "now").returncode == 0) == FAULT:
        yield "the backup's outcome is untrue"
    new = restored_laptop()
    if lost := [name for name, letter in letters.items() if fetch(new, name) != letter]:
        yield f"{len(lost)} of 10 letters are in no backup"


tell(story)
