"""Ann's home is under the keychain. One bit flips in the small record that names the keychain's entry. The home then asks for a passphrase that
nobody has ever seen, and says nothing of damage. Without her recovery phrase her key and all her unsynced work are gone, though the keychain still has the secret.

Promise: 88 and 101. One wrong byte is repaired, and the keychain unlocks the home.
Right: the home opens whichever one of its small files has a wrong bit. The key and the editor's port are each kept twice for that reason.
Cause: tideline keychain.rs:37 keeps the name once, and :17 and :62 take a damaged record for none (store records.rs:33-38).
Needs: dbus, gnome-keyring
Fails with: one wrong bit in
"""
from office import *
from upkeep import *


def story():
    log_in()
    ann = Peer("Ann")
    ann.ask("new", "d")
    ann.type("Only here.")
    ann.ask("seal", "--keychain")
    needed_to_unlock = [*ann.home.glob("key*"), *ann.home.glob("records/public.*")]
    for number, file in enumerate(needed_to_unlock):
        copy = Folder(shutil.copytree(ann.home, PLACE / f"copy{number}"))
        data = bytearray(file.read_bytes())
        if FAULT and data:
            data[len(data) // 2] ^= 1
        (copy.home / file.relative_to(ann.home)).write_bytes(data)
        if copy.show("cat", "d", "story").stdout != "Only here.":
            yield f"one wrong bit in {file.name} locks her out"


tell(story)
