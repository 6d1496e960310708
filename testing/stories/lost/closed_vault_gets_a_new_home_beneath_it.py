"""A peer that was started while its encrypted volume was closed made a new key and an empty home on the plain disk beneath.

Whatever Ann then wrote lay in the clear, and vanished from sight when she opened the volume. A bind mount stands in for gocryptfs.
With CONTROL=1 the volume is open.

Right result: a command says that the volume is closed, a peer waits for it, and nothing is made beneath.
Needs: root, unshare, mount
"""
import os
import sys

if os.environ.get("HAS_OWN_MOUNTS") != "1":
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})

from office import *
from upkeep import Folder


def story():
    os.environ["XDG_STATE_HOME"] = str(PLACE / "state")
    for name, inside in ("whole", "."), ("part", "papers/tideline"):
        volume, vault = PLACE / f"{name}.volume", PLACE / name
        for folder in volume, vault:
            folder.mkdir()
        open_vault = ["mount", "--bind", volume, vault]
        subprocess.run(open_vault, check=True)
        ann = Folder(vault / inside)
        key = ann.ask("id", "--name", "Ann")["key"]
        if FAULT:
            subprocess.run(["umount", vault], check=True)
            if "not open" not in ann.show("list").stderr:
                yield "a command does not say that the volume is closed"

        up = ann.command("--json", "up", "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--no-open", "--no-discovery")
        peer = subprocess.Popen(up, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        CLEANUP.append(peer.kill)
        said = peer.stdout.readline()
        if FAULT:
            if made := [it.name for it in vault.iterdir()]:
                yield f"the plain disk under the closed volume holds {made}"
                return
            subprocess.run(open_vault, check=True)
            said = next(it for it in peer.stdout if "not open" not in it and "{" in it)
        if key not in said:
            yield f"the peer that has started is not Ann's: {said!r}"
        peer.terminate()
        peer.wait()
        subprocess.run(["umount", vault], check=True)


tell(story)
