"""A laptop that keeps all exhibits does not fetch those whose holders are online but are not among the few with whom it happens to sync.
In an office of twenty it lacks many of them a minute later, so the documented nightly `bundle write` fails. `fetch` gets each at once.

Promises: 71 and 25. The right result: "a running peer fetches every exhibit by itself" from any member who holds it and is online.
Cause: node exhibits/keeping.rs:71-76 asks and uses only connected members (exhibits/search.rs:95), and `Effort::Nearby` leaves out even
the attacher (exhibits/fetching.rs:87-96). A peer chooses four partners, and replaces one every 90 s (node limits.rs, `partners` and `SHUFFLE`).
Fails with: exhibits are missing, though every holder is online
Known issue: Exhibits
"""
from office import *

PATIENCE_S = 60


def attach(peer, name):
    (PLACE / name).write_text(f"The exhibit {name}.")
    peer.ask("attach", "d", PLACE / name)


def story():
    ann, shelf = founder("Ann"), Peer("Shelf")
    colleagues = [Peer(f"Colleague{letter}") for letter in "ABCDEFGHIJKLMNOPQR"]
    for peer in *colleagues, shelf:
        peer.up()
        ann.invite(peer, "reader" if peer is shelf else "editor")
    assert agree(ann, shelf, *colleagues, within_s=30)
    time.sleep(10)  # The connections that were made only for joining close.
    partners = {it["person"]["key"] for it in shelf.ask("status", "d")["peers"]}
    attachers = [it for it in (ann, *colleagues) if FAULT or it.key in partners]
    for peer in attachers:
        attach(peer, f"{peer.name}.txt")
    assert agree(ann, shelf, *colleagues, within_s=30)

    shelf.ask("exhibits", "d", "--keep-all", "true")
    missing = lambda: [it["name"] for it in shelf.ask("exhibits", "d")["exhibits"] if not it["here"]]
    until(lambda: not missing(), PATIENCE_S)
    if lacked := missing():
        shelf.show("bundle", "write", "d", PLACE / "nightly.bundle")
        assert shelf.show("fetch", "d", lacked[0], PLACE / "fetched").returncode == 0, "its holder cannot be reached"
        yield f"after {PATIENCE_S} s of keeping all, {len(lacked)} of {len(attachers)} exhibits are missing, though every holder is online"


tell(story)
