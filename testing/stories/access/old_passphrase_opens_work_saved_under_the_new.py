"""Ann's passphrase has got out, so she changes it and writes on. Someone who has it, and an old backup, later takes the laptop. He puts its dossiers into
the backup, and the old passphrase opens what she wrote under the new. With CONTROL=1 the backup is from after the change.

Promises: 36, 100.
Right result: the old passphrase opens nothing that was saved after the change.
Cause: a new passphrase wrapped the same key (store keyring.rs).
"""
from office import *
from disks import back_up, offline_founder
from upkeep import Folder, secret


def story():
    ann = offline_founder("Ann")
    old, new = secret("old", "walrus ledger quince harbour"), secret("new", "gravel sonnet plum lantern")
    ann.ask("seal", "--new-passphrase-file", old)
    early = back_up(ann) if FAULT else None
    ann.ask("--passphrase-file", old, "seal", "--new-passphrase-file", new)
    thief = Folder(early or back_up(ann))
    ann.ask("--passphrase-file", new, "edit", "d", "story", "--at", 0, "--insert", "SECRET ")
    shutil.rmtree(thief.home / "dossiers")
    shutil.copytree(ann.home / "dossiers", thief.home / "dossiers")
    read = thief.show("--passphrase-file", old, "cat", "d", "story").stdout
    if "SECRET" in read:
        yield f"with an old backup and the old passphrase, the thief reads {read!r}"


tell(story)
