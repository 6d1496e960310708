"""Ben seals his home and copies it on his first day, before he joins anything. Later he is let in, and his laptop dies. He starts
Tideline once on a new one, and unpacks the copy there. The key of that first start stays in use, even with his passphrase, so he cannot join.

Promises: 29. CHANGELOG.md: "a restored key wins over one that a first start made".
Right result: with its passphrase, the restored home has Ben's key, as it does if the copy is unsealed or has a dossier.
Cause: store key.rs `own_seed` takes any key in the clear when there is no log, without asking `has_other_sealed`.
"""
from office import *
from disks import back_up
from upkeep import secret


def story():
    ben, passphrase = Peer("Ben"), secret("passphrase", "correct horse battery")
    ben.ask("seal", "--new-passphrase-file", passphrase)
    backup = back_up(ben)
    ticket = founder("Ann").grant(ben)

    shutil.rmtree(ben.home)
    if FAULT:
        ben.up()
        ben.stop()
    shutil.copytree(backup, ben.home, dirs_exist_ok=True)
    joined = ben.show("--passphrase-file", passphrase, "join", ticket)
    if ben.ask("--passphrase-file", passphrase, "id")["key"] != ben.key:
        yield f"the restored home has the first start's key, and `join` exits {joined.returncode}"


tell(story)
