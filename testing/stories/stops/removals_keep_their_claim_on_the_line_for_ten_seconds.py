"""After `revoke --everywhere` on the field link, nothing else reaches the hub for ten seconds, though the removals are there in half that time.

Ann has six dossiers, and a round trip of 600 ms. She removes Mal from all, and types a word. With CONTROL=1 she removes him from one.

Promises: 114 (removals and live edits are not held up), 23.
Right result: the word is at the hub within ten seconds. It took under seven before removals claimed the line.
Cause: node mail/route.rs `ask` presses the claim for every short request until a visit has ended well. The claim drops that visit's own post, and
the listing with which it begins again is such a request, so the dossiers keep renewing the claim until `MAIL_CLAIM_LONGEST`.

Plays alone: it measures time
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *
from disks import carry


def story():
    hub = HubMachine().up()
    ann, ben, mal = map(Laptop, ["Ann", "Ben", "Mal"])
    dossiers = [f"case{number}" for number in range(6)]
    for dossier in dossiers:
        ann.ask("new", dossier, "--hub", hub.address)
        ann.type("start", dossier=dossier)
        for person in ben, mal:
            ann.grant(person, dossier=dossier)
        carry(ann, ben, dossier=dossier)
        for peer in ann, ben, ann:
            peer.ask("sync", dossier)
    ann.machine.shape(2, 2, 600)
    ann.up()
    time.sleep(25)
    began = time.monotonic()
    ann.ask("revoke", *(["--everywhere"] if FAULT else ["case0"]), mal.key, "--yes")
    ann.type("Late. ", dossier="case0")
    assert until(lambda: ben.run("sync", "case0") and "Late" in ben.cat(dossier="case0"), 30)
    print("It took", taken := round(time.monotonic() - began, 1))
    if taken > 10:
        yield "after ten seconds, her word was not at the hub"


tell(story)
