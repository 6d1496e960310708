"""OPERATING.md's unit for a hub runs /usr/local/bin/tideline, where neither package puts the program, so the service never starts. Its home is
/var/lib/tideline-hub, but the operator is told to back up ~/.tideline/key, which is missing or another key. Run this from the project's root.

Promise: 98 and 115. The documents' service units work as printed, and a hub whose key is backed up keeps its address.
Right: the unit finds the Debian package's program, and the file to back up is the key in the unit's home.
Cause: docs/OPERATING.md, "A hub": `ExecStart=` and "The address lasts"; packaging/build:32 installs to /usr/bin.
Needs: dpkg-dev
Fails with: which the package does not install
"""
import re
from office import *


def story():
    subprocess.run(["packaging/build", TIDELINE, PLACE / "dist"], check=True, capture_output=True, timeout=240)
    [package], root = (PLACE / "dist").glob("*.deb"), PLACE / "root"
    subprocess.run(["dpkg-deb", "--extract", package, root], check=True)
    notes = (root / "usr/share/doc/tideline/OPERATING.md").read_text()
    if not FAULT:
        notes = notes.replace("/usr/local/bin/", "/usr/bin/").replace("`~/.tideline/key`", "`/var/lib/tideline-hub/key`")
    units = notes + "".join(unit.read_text() for unit in root.rglob("*.service"))
    program, home = re.search(r"ExecStart=(\S+) --home (\S+) hub", units).groups()

    places = [program] if program.startswith("/") else [f"/usr/local/bin/{program}", f"/usr/bin/{program}"]
    if not any((root / place[1:]).exists() for place in places):
        yield f"the unit runs {program}, which the package does not install"
    if f"{home}/key" not in notes:
        yield f"the unit's key is {home}/key, which the notes never name"


tell(story)
