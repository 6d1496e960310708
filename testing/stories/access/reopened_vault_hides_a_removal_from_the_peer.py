"""Once the volume under a running peer has been closed and opened again, `revoke` goes round that peer, which serves the removed person on.

Ann's home is in a vault that closes by force when her lid does, and that she opens again. Her peer's lock went with the old mount.
So `revoke` works on the files itself, and calls the removal final. The peer never hears of it, and sends Mal what Ann types next.
An overlay that is mounted twice stands in for gocryptfs. With CONTROL=1 it stays open.

Promise: the manual, "A stolen laptop": peers that are online enforce a removal within seconds.
Right result: Mal does not get the text. The command goes through the peer, or is refused, or the peer stops.
Cause: a command asks for the running peer only if the home's lock is held, and the peer never checked that it still held it.
Needs: root, unshare, mount, overlayfs
"""
import os
import sys

if os.environ.get("HAS_OWN_MOUNTS") != "1":
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})

from office import *
from admitted import request
from upkeep import Folder


def story():
    disk, vault = PLACE / "disk", PLACE / "vault"
    for folder in (disk, vault):
        folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=50m", "tmpfs", disk], check=True)
    CLEANUP.append(lambda: subprocess.run(["umount", "--lazy", vault, disk]))

    def open_vault():
        layers = f"lowerdir={tempfile.mkdtemp(dir=disk)},upperdir={disk}/files,workdir={tempfile.mkdtemp(dir=disk)},index=off"
        subprocess.run(["mount", "-t", "overlay", "-o", layers, "overlay", vault], check=True)

    (disk / "files").mkdir()
    open_vault()
    ann, mal = Folder(vault / "tideline"), Peer("Mal")
    ann.key = ann.ask("id", "--name", "Ann")["key"]
    ann.ask("new", "d")
    ann.type("start")
    ann.up()
    ann.invite(mal)
    mal.up()
    assert agree(ann, mal, within_s=30)

    if FAULT:
        subprocess.run(["umount", "--lazy", vault], check=True)
        open_vault()
    if ann.show("revoke", "d", "Mal", "--yes").returncode:
        return
    until(lambda: request(ann, "dossiers/d/edit", {"document": "story", "at": 0, "insert": "Secret. "}), 15)
    if until(lambda: "Secret" in mal.cat(), 15):
        yield f"Ann's removal of Mal was called final, and her own peer then sent Mal what she typed: {mal.cat()!r}"


tell(story)
