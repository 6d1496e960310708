"""Edits that are called saved after the volume under a running peer has gone go into another key's new home, and are gone once it is back.

Ann's home is in a vault, which is closed by force while her peer runs. Her next edit is refused, rightly, so she runs `tideline list`.
That makes a new home with a new key at the same path, on the plain disk. Her peer writes the dossier afresh in there, and saves again.
She logs out. Next day she opens the vault: the edit is missing, and `verify` passes. A bind mount stands in for gocryptfs.
With CONTROL=1 she runs no command, so her edits go on being refused.

Promise: README, "Saved means saved".
Right result: the edit is refused until the vault is back, or it is there afterwards.
Cause: the store wrote the log again by its path, without asking whether that still led to the home which it locked.
Needs: root, unshare, mount
"""
import os
import sys

if os.environ.get("HAS_OWN_MOUNTS") != "1":
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})

from office import *
from admitted import request
from upkeep import Folder


def story():
    volume, vault = PLACE / "volume", PLACE / "vault"
    volume.mkdir()
    vault.mkdir()
    open_vault = lambda: subprocess.run(["mount", "--bind", volume, vault], check=True)
    close_vault = lambda: subprocess.run(["umount", "--lazy", vault], check=True)
    open_vault()
    ann = Folder(vault / "tideline")
    ann.key = ann.ask("id", "--name", "Ann")["key"]
    ann.ask("new", "d")
    ann.type("start")
    ann.up()
    saves = lambda text: request(ann, "dossiers/d/edit", {"document": "story", "at": 0, "insert": text})
    assert saves("Monday. ")

    close_vault()
    print("with the vault closed, an edit is", "saved" if saves("Tuesday. ") else "refused")
    if FAULT:
        ann.show("list")
    is_saved = until(lambda: saves("The source withdrew. "), 15)
    print("the next edit is", "saved" if is_saved else "refused")
    ann.stop()

    open_vault()
    text, verdict = ann.cat(), ann.run("verify", "d").returncode
    close_vault()
    assert "Monday" in text
    if is_saved and "withdrew" not in text:
        yield f"an edit was called saved, and with the vault open again the story reads {text!r}, and verify exits {verdict}"


tell(story)
