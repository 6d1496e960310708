"""Ann's home is under the keychain. She copies it as a backup, as trustees are told to, and gives the copy a passphrase, so that it opens on
another computer. That deletes the keychain's entry, which the two share. Her live home now asks for a passphrase that nobody has ever seen.
Trying her recovery phrase on a copy does the same, and so does setting a passphrase on the live home to every backup of it.

Promise: 101. After `seal --keychain` the keychain unlocks the home, until `seal` sets a passphrase on it again.
Right: a command on one home leaves every other as it was, so the live home still opens.
Cause: tideline keychain.rs:45-52 deletes an entry whose name is copied with the home; called from sealing.rs:101 and cli commands/sealing.rs:67.
Needs: dbus, gnome-keyring
Fails with: ` on a backup, neither the keychain nor any passphrase opens the live
"""
from office import *
from upkeep import *


def story():
    log_in()
    passphrase = secret("passphrase", "four quite unrelated words")
    for name, act in [("Ann", "seal"), ("Ben", "recover")]:
        live = Peer(name)
        live.ask("new", "d")
        live.type("Only here.")
        phrase = secret("phrase", live.ask("seal", "--keychain")["phrase"])
        backup = Folder(shutil.copytree(live.home, PLACE / f"{name}.backup"))
        assert live.cat() == backup.cat() == "Only here."
        if FAULT and act == "seal":
            backup.ask("seal", "--new-passphrase-file", passphrase)
        elif FAULT:
            backup.ask("--passphrase-file", passphrase, "recover", "--phrase-file", phrase)
        if live.show("cat", "d", "story").stdout != "Only here.":
            live.show("--passphrase-file", passphrase, "cat", "d", "story")
            yield f"after `{act}` on a backup, neither the keychain nor any passphrase opens the live home"


tell(story)
