"""After a crash, one unreadable dossier keeps a running peer from ever loading the others, so they are not synced until the user opens each.

An always-on reader has no such user. With CONTROL=1 both logs can be read.

Promise: 90 (other dossiers go on) and 23.
Right result: Ben's peer leaves his edit at the hub soon after it starts.
Cause: node network/partners.rs:157 picks the first dossier that has no summary, at every review. If that one fails to load, it is
picked again, and the rest have no summary and so no hubs.
Fails with: Ben's peer has run for 40 s beside the hub, and has not synced his
"""
from office import *
from hubs import *
from disks import carry


def story():
    hub = Hub()
    ann, ben = Peer("Ann"), Peer("Ben")
    ids = {}
    for name in "de":
        ids[name] = ann.ask("new", "case-" + name, "--hub", hub.address)["dossier"]
        ann.type("start", dossier=ids[name])
        ann.grant(ben, dossier=ids[name])
        carry(ann, ben, dossier=ids[name])
        for peer in (ann, ben, ann):
            peer.ask("sync", ids[name])
    bad, good = sorted(ids.values())

    ben.up("--manual")
    ben.type("Aside. ", dossier=bad)
    ben.type("News. ", dossier=good)
    ben.kill()
    if FAULT:
        # A log that cannot be opened at all.
        log = ben.home / "dossiers" / f"{bad}.db"
        log.unlink()
        log.mkdir()
    ben.up()
    took = until(lambda: ann.run("sync", good) and "News" in ann.cat(dossier=good), 40)
    print("The edit took", took)
    if not took:
        assert "News" in ben.cat(dossier=good)
        print("Once Ben had opened that dossier, it took", until(lambda: ann.run("sync", good) and "News" in ann.cat(dossier=good)))
        yield "Ben's peer has run for 40 s beside the hub, and has not synced his sound dossier"


tell(story)
