"""Ann installs Tideline on a new laptop, starts it once, stops it, and unpacks the backup of her sealed home over the new one. An unsealed backup then works.
The sealed one does not: the first start's unused key wins, she is somebody else, and she is told that the home has no passphrase and that
she should move her dossier's log out of it.

Promise: 29 and 90. Restoring a copy of a home is safe; under a key that is not the home's, nothing opens.
Right: with her passphrase the home has her key and her text. A key with no dossier does not outrank the one that opens the logs.
Cause: store key.rs:60-69 takes a clear key for the home's own if it opens any one record (ownership.rs:21-23), here the first start's `addresses`.
Fails with: with her passphrase she reads
"""
from office import *
from disks import *
from upkeep import *


def story():
    ann, passphrase = offline_founder("Ann"), secret("passphrase", "four quite unrelated words")
    ann.ask("seal", "--new-passphrase-file", passphrase)
    backup = back_up(ann)
    shutil.rmtree(ann.home)
    if FAULT:
        ann.up()
        ann.stop()
    shutil.copytree(backup, ann.home, dirs_exist_ok=True)

    text = ann.show("--passphrase-file", passphrase, "cat", "d", "story").stdout
    is_herself = ann.key in ann.show("--passphrase-file", passphrase, "id").stdout
    if text != "start" or not is_herself:
        yield f"with her passphrase she reads {text!r}, and has {'her own' if is_herself else 'another'} key"


tell(story)
