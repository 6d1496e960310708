"""Ann backs her home up, seals it, and writes on. Later she unpacks that backup over her home, and goes on as before, with the keychain
or the file of her passphrase. Whoever takes the disk reads all that she writes. With CONTROL=1 the backup is from after sealing.

Promises: 36, 100.
Right result: the next command that has the passphrase seals the home again.
Cause: store key.rs prefers a key in the clear, as a crash while sealing requires, and nothing ever finished the sealing.
"""
from office import *
from disks import back_up, offline_founder
from upkeep import Folder, log_in, secret


def story():
    log_in()
    passphrase = secret("passphrase", "walrus ledger quince harbour")
    ways = [("Ann", ["--keychain"], []), ("Ben", ["--new-passphrase-file", passphrase], ["--passphrase-file", passphrase])]
    for name, sealing, opening in ways:
        owner = offline_founder(name)
        early = back_up(owner) if FAULT else None
        owner.ask("seal", *sealing)
        shutil.copytree(early or back_up(owner), owner.home, dirs_exist_ok=True)
        owner.ask(*opening, "edit", "d", "story", "--at", 0, "--insert", "SECRET ")
        assert "SECRET" in owner.run(*opening, "cat", "d", "story").stdout

        thief = Folder(shutil.copytree(owner.home, PLACE / f"{name}.stolen", ignore=shutil.ignore_patterns("public.keychain*")))
        if "SECRET" in thief.show("cat", "d", "story", stdin=subprocess.DEVNULL, start_new_session=True).stdout:
            yield f"with no passphrase, the thief reads {name}'s new work"


tell(story)
