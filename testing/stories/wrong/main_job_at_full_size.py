"""The main job at full size: a restarted laptop returns to a dossier of two million operations, while a colleague types.

The dossier has 300 authors, numbered clauses, formatting, comments, named versions and exhibits. Ben and Ann differ by 1%: 10,000
operations and some paperwork on each side. Hers include a removal, which excludes some of his. He returns twice, on the hotel link:
directly after a shutdown, and then after a crash through a hub, with all UDP blocked.

Right result: within ten seconds of his start, each holds the other's work, and whichever view he opens equals hers. Her peer never restarts.
Needs: root, unshare, nsenter, ip, nft, four quiet cores
Plays alone: it measures time.
"""
from wires import *
from office import *
import ctypes
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Iterator
from clauses import NOW
from texts import api

HISTORY, EACH_SIDE, EXCLUDED, PROMISE_S = 2_000_000, 10_000, 500, 10
# For each return: who is removed, who wrote Ann's side, and the peers that carry her side and Ben's.
RETURNS = {"directly": ("p1", "p10..p149", "p2", "p3"), "through a hub": ("p4", "p150..p299", "p5", "p6")}
# What a view says of its own laptop, and not of the dossier.
LOCAL_FIELDS = {"is_you", "operations", "claimed_at_s", "here", "holders", "at_risk", "at_hub", "fetched_bytes", "keeps_all"}


def make_homes() -> None:
    """Has the lab write Ann's home, with the common history, and a home for each side of each difference."""
    steps = [("create", {"by": "p0"}), ("grant", {"by": "p0", "to": "p1..p299", "role": "editor"}), ("share", {"peers": "p0..p299"})]
    steps += [("bulk", {"authors": "p0..p299", "ops": HISTORY, "paste_share": 0.0005, "merge_every": 1000}), ("share", {"peers": "p0..p299"})]
    for removed, authors, hers, his in RETURNS.values():
        steps += [("bulk", {"authors": authors, "ops": EACH_SIDE}), ("deliver", {"sources": authors, "to": hers})]
        steps += [("bulk", {"authors": removed, "ops": EXCLUDED}), ("deliver", {"sources": removed, "to": his})]
        steps += [("bulk", {"authors": his, "ops": EACH_SIDE - EXCLUDED})]
    steps += [("check", {"peers": f"p{nth}", "label": f"home {nth}"}) for nth in range(7)]
    lines = [{"do": "begin", "workload": "main job", "seed": 1, "scale": 1}, {"do": "peers", "prefix": "p", "count": 300}]
    lines += [{"do": verb, "dossier": "d", **fields} for verb, fields in steps] + [{"do": "end"}]
    (PLACE / "script").write_text("\n".join(map(json.dumps, lines)))
    subprocess.run([LAB, "run", PLACE / "script", "--keep", PLACE], check=True, stdout=subprocess.DEVNULL)
    (PLACE / "p0").rename(PLACE / "Ann")


class Desk(Laptop):
    """A laptop whose API is reached by threads that have entered its network."""

    def __init__(self, name: str, dossier: str) -> None:
        super().__init__(name)
        network = os.open(f"/proc/{self.machine.holder.pid}/ns/net", os.O_RDONLY)
        self.dossier, self.threads = dossier, ThreadPoolExecutor(initializer=ctypes.CDLL(None).setns, initargs=(network, 0))

    def api(self, path: str, body: Any = None) -> Any:
        return self.threads.submit(api, self, f"{self.dossier}/{path}", body).result()


def do_paperwork(peer: Desk, name: str) -> None:
    """Drafts a contract, comments on it, redrafts it and the lease between two named versions, and attaches a scan."""
    heading, clauses = "Draft\n", [f"The tenant owes {nth:02} pounds.\n" for nth in range(40)]
    starts = [len(heading) + nth * len(clauses[0]) for nth in range(len(clauses))]
    spans = [("paragraph", 0, 1, 0), *(("paragraph", at, at + 1, 1 + nth % 2) for nth, at in enumerate(starts)), ("bold", 11, 17, 3)]
    formats = {"values": ["heading 1", "number 0", "number 1", "true"], "spans": [dict(zip(("attribute", "from", "to", "value"), it)) for it in spans]}
    contract = peer.api("filing", {"make": {"name": name, "text": heading + "".join(clauses), "formats": formats}})["op"]
    peer.api("comments", {"comment": {"document": contract, "operations": NOW, "from": 10, "to": 16, "text": "Which one?"}})
    peer.api("versions", {"name": f"First draft of {name}"})
    peer.api("edit", {"document": name, "at": 0, "delete": len(heading)})
    peer.api("edit", {"document": "lease", "at": 0, "delete": 3, "insert": peer.name})
    peer.api("versions", {"name": f"Second draft of {name}"})
    (scan := PLACE / f"scan of {name}").write_bytes(random.Random(name).randbytes(300_000))
    peer.ask("attach", peer.dossier, scan)


def shared(view: Any) -> Any:
    if isinstance(view, dict):
        return {name: shared(it) for name, it in view.items() if name not in LOCAL_FIELDS}
    return list(map(shared, view)) if isinstance(view, list) else view


def survey(peer: Desk) -> dict[str, Any]:
    """Every view by its path. They are asked for all at once."""
    paths = "documents versions members people trustees permissions hubs filing collisions comments exhibits excluded search?words=tenant".split()
    for document in peer.api("documents"):
        paths.append(f"history/{document['id']}/{NOW}")
        for version in peer.api("versions") if document["name"] == "lease" else []:
            paths += [f"history/{document['id']}/{version['id']}{comparison}" for comparison in ("", f"/{NOW}")]
    views = dict(zip(paths, ThreadPoolExecutor(len(paths)).map(peer.api, paths)))
    for document in views["documents"]:
        # The present is credited to whoever wrote what arrived last.
        views[f"history/{document['id']}/{NOW}"].pop("author", None)
    return shared(views)


def keep_typing(peer: Desk, is_over: threading.Event) -> None:
    while not is_over.wait(0.1):
        peer.api("edit", {"document": "notes", "at": 0, "insert": "x"})


def await_all_of(peer: Desk, other: Desk) -> bool:
    """Whether one peer comes to hold all that the other holds now."""
    names = other.api("tips?digest=false")["names"]
    return peer.api("await", {"names": names, "timeout_ms": 3000 * PROMISE_S})["held"]


def come_back(ann: Desk, ben: Desk, how: str) -> Iterator[str]:
    is_over = threading.Event()
    CLEANUP.append(is_over.set)
    typing, began = ThreadPoolExecutor().submit(keep_typing, ann, is_over), time.monotonic()
    ben.up()
    has_caught_up = await_all_of(ben, ann) and await_all_of(ann, ben) and await_all_of(ben, ann)
    is_over.set()
    typing.result()
    if not (has_caught_up and await_all_of(ben, ann)):
        yield f"Ben returned {how}, and the two did not catch up"
        return
    held_s = time.monotonic() - began
    his, digest = survey(ben), ben.api("tips")["digest"]
    shown_s, hers = time.monotonic() - began, survey(ann)
    print(f"Ben returned {how}: all was held after {held_s:.1f} s, and {len(his)} views were shown after {shown_s:.1f} s")
    if shown_s > PROMISE_S:
        yield f"Ben's return {how} took {shown_s:.1f} s"
    if differing := [path for path in hers if his.get(path) != hers[path]]:
        yield f"after Ben's return {how}, these views differ: {', '.join(path[:16] for path in differing)}"
    if digest != ann.api("tips")["digest"]:
        yield f"after Ben's return {how}, the digests differ"


def story() -> Iterator[str]:
    make_homes()
    dossier = next((PLACE / "Ann" / "dossiers").glob("*.db")).stem
    ann, ben = Desk("Ann", dossier), Desk("Ben", dossier)
    ann.up()
    do_paperwork(ann, "lease")
    do_paperwork(ann, "licence")
    ben.up()
    ann.invite(ben, dossier=dossier)
    for how, (removed, _, *carriers) in RETURNS.items():
        if how == "directly":
            ben.stop()
        else:
            hub = HubMachine().up()
            ann.ask("hubs", dossier, "--add", hub.address)
            assert await_all_of(ben, ann)
            for peer in ann, ben, ann:
                peer.ask("sync", dossier)
            ben.kill()
            for machine in hub.machine, ann.machine:
                machine.drop(f"ip saddr {ben.machine.ip} meta l4proto udp")
        ben.machine.drop("iifname line")
        ben.up("--manual")
        ann.ask("revoke", dossier, Peer(removed).key)
        for peer, carrier in zip((ann, ben), carriers):
            Peer(carrier).ask("bundle", "write", dossier, PLACE / f"{carrier}.bundle")
            peer.ask("bundle", "read", PLACE / f"{carrier}.bundle")
            do_paperwork(peer, f"contract {carrier}")
        ben.stop() if how == "directly" else ben.kill()
        ben.machine.drop(*[] if how == "directly" else ["iifname line meta l4proto udp"])
        ben.machine.shape(8, 8, 150, queue_ms=150)
        for lane, dice in (ben.machine.upward, random.Random(1)), (ben.machine.downward, random.Random(2)):
            lane.loses = lambda _, dice=dice: dice.random() < 0.001
        excluded_before = ann.api("status")["excluded"]
        yield from come_back(ann, ben, how)
        status = ben.api("status")
        assert status["operations"] > HISTORY and status["excluded"] >= excluded_before + EXCLUDED
        assert [it["relayed"] for it in status["peers"]] == [how != "directly"]


tell(story)
