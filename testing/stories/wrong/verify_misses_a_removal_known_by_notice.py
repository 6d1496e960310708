"""Ben's laptop has word of Mal's removal, ahead of a large import, and `members` lists Mal as removed. Mal hands him a bundle that leaves the removal out.
`verify` lists Mal as an editor, with nothing excluded, and says "It has every revocation that your own copy has."

Promise: 76 (`verify` lists the revocations that a file lacks).
Right result: it says that the file lacks Ann's removal of Mal.
Cause: tideline history/verify.rs `compare` walks only the applied ledger (`view.ledger()`), and not `permissions()`, which has the notices.
"""
from office import *
from disks import *


def story():
    ann, ben, mal = offline_founder("Ann"), Peer("Ben"), Peer("Mal")
    admit(ann, ben, mal)
    mal.type("Mal's words. ")
    mal.ask("bundle", "write", "d", PLACE / "from-mal")
    mal.put("papers", prose(2)[::-1])
    carry(mal, ann)
    remove_by_notice(ann, mal, ben)
    assert not ben.cat("papers")
    if not FAULT:
        carry(ann, ben)
    ben.show("members", "d")
    ben.show("verify", PLACE / "from-mal")
    if ben.ask("verify", PLACE / "from-mal")["omissions"]["lacked_revocations"] == 0:
        yield "Ben's laptop enforces Mal's removal, and says that a file without it has every revocation"


tell(story)
