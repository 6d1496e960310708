"""Ann backs her home up, seals it, and writes on. Someone who has that backup later takes the sealed laptop. He puts its dossiers into
the backup, and reads what she wrote after sealing, with no passphrase. With CONTROL=1 the backup is from after sealing.

Promises: 36, 100.
Right result: what is saved after sealing cannot be read without the passphrase or the recovery phrase.
Cause: sealing wrapped the key under which the dossiers were stored, and made no new one (store keyring.rs).
"""
from office import *
from disks import back_up, offline_founder
from upkeep import Folder, secret


def story():
    ann, passphrase = offline_founder("Ann"), secret("passphrase", "walrus ledger quince harbour")
    early = back_up(ann) if FAULT else None
    ann.ask("seal", "--new-passphrase-file", passphrase)
    thief = Folder(early or back_up(ann))
    ann.ask("--passphrase-file", passphrase, "edit", "d", "story", "--at", 0, "--insert", "SECRET ")
    shutil.rmtree(thief.home / "dossiers")
    shutil.copytree(ann.home / "dossiers", thief.home / "dossiers")
    read = thief.show("cat", "d", "story", stdin=subprocess.DEVNULL, start_new_session=True).stdout
    if "SECRET" in read:
        yield f"with an old backup and no passphrase, the thief reads {read!r}"


tell(story)
