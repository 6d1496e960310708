"""Ben loses his laptop while its peer runs, and recovers his key on a new one. Whoever has the old laptop writes on in his name.
`recover` does not say that it can, or that the key should be replaced. With CONTROL=1 Ann replaces it all the same.

Promise: 83.
Right result: `recover` says that the lost laptop's key still counts, and names `replace-key`.
Cause: `recover` reports only what it did to this home.
"""
from office import *
from disks import admit, carry, offline_founder
from upkeep import Folder, secret


def story():
    ann, lost, new = offline_founder("Ann"), Peer("Ben"), Folder(PLACE / "new")
    admit(ann, lost)
    passphrase = secret("passphrase", "walrus ledger quince harbour")
    phrase = secret("phrase", lost.ask("seal", "--new-passphrase-file", passphrase)["phrase"])
    lost.up("--manual", "--passphrase-file", passphrase)
    recovered = new.show("recover", "--phrase-file", phrase)
    assert recovered.returncode == 0
    if not FAULT:
        ann.ask("replace-key", "d", lost.key, Peer("NewBen").key)
    lost.type("FORGED ")
    carry(lost, ann)
    if "FORGED" in ann.cat() and "replace" not in recovered.stdout + recovered.stderr:
        yield "the lost laptop writes on as Ben, and `recover` did not tell him to replace its key"


tell(story)
