"""A peer that stops after the encrypted volume under its home has gone writes its secret key, in the clear, on the disk beneath.

Ann keeps her home on a volume of its own, and so has not sealed it. The volume is closed by force, or pulled out, while her peer runs.
She logs out. Whoever reads the plain disk is now Ann, and nothing has told her. A bind mount stands in for gocryptfs.
With CONTROL=1 the peer is stopped before the volume is closed.

Promise: the manual, which leaves an unsealed home to the encryption of its disk.
Right result: nothing is written into a folder that is no longer the home which was opened.
Cause: a peer mends the key at every stop, and took an empty mount point for a home that had lost both copies.
Needs: root, unshare, mount
"""
import os
import sys

if os.environ.get("HAS_OWN_MOUNTS") != "1":
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})

from office import *
from upkeep import Folder


def story():
    volume, point = PLACE / "volume", PLACE / "Ann"
    volume.mkdir()
    point.mkdir()
    subprocess.run(["mount", "--bind", volume, point], check=True)
    ann = founder("Ann")
    if not FAULT:
        ann.stop()
    subprocess.run(["umount", "--lazy", point], check=True)
    ann.stop()

    left = sorted(it.name for it in point.iterdir())
    print("on the plain disk:", left)
    finder = Folder(shutil.copytree(point, PLACE / "found"))
    if ann.key in finder.run("id").stdout:
        yield f"the plain disk under the closed volume holds {left}, and a copy of those is Ann"


tell(story)
