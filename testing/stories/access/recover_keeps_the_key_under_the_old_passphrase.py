"""One bit of the record `key-check` goes bad, which nothing notices. Ann then uses `recover` to set a new passphrase. It takes her own
sealed key for another's, says that it "replaces this home's earlier key", and keeps it in `replaced-key-1` under the old passphrase.
Whoever takes the stopped laptop, and knows only the old passphrase, reads everything. No earlier copy of the home is needed.

Promises: 88 (one wrong byte is repaired), 93, 99. The manual: a replaced key "is sealed and unsealed with the home around it".
Right result: nothing in the home opens with the old passphrase.
Cause: store ownership.rs `was_sealed_by_another` takes a damaged `key-check` for another key's, so keyring.rs `make_way` moves the home's own key aside.
"""
from office import *
from disks import offline_founder
from upkeep import Folder, secret


def story():
    ann = offline_founder("Ann")
    old, new = secret("old", "the one that leaked"), secret("new", "known to nobody else")
    phrase = secret("phrase", ann.ask("seal", "--new-passphrase-file", old)["phrase"])
    if FAULT:
        record = ann.home / "records" / "key-check.record"
        image = bytearray(record.read_bytes())
        image[5] ^= 1
        record.write_bytes(image)
    ann.ask("--passphrase-file", old, "verify", "d")
    assert ann.show("--passphrase-file", new, "recover", "--phrase-file", phrase).returncode == 0
    ann.ask("--passphrase-file", new, "edit", "d", "story", "--at", 0, "--insert", "The source is Kim. ")

    stolen = Folder(shutil.copytree(ann.home, PLACE / "stolen"))
    for key in stolen.home.glob("replaced-key-*/key.sealed*"):
        shutil.copy(key, stolen.home)
    if "Kim" in stolen.show("--passphrase-file", old, "cat", "d", "story").stdout:
        yield "the old passphrase still opens the home, and work that was saved under the new"


tell(story)
