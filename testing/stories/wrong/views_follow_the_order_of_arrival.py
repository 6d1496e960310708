"""One history is given to several homes of one person, in different orders and by different routes. Every GET route of a dossier is compared between them.

Six people work apart and meet: they write, collide, comment, suggest, attach, name versions, invite, remove and vote. Two of them have two laptops.
The routes are read from the program's own description, so a new one is compared unless it is listed here, with its reason.

A fixed bug was that `excluded` listed documents, grants and rival edits as they had arrived.

Right result: every answer is the same in each home, also after a restart.
"""
import itertools, json, re, time, urllib.request
from collections.abc import Iterator
from typing import Any

from acts import board, carry, second_laptop
from clients import Refused, ask, comment, id_of, name_version
from office import PLACE, Peer, tell

PREFIX = "/api/dossiers/{dossier}/"
UNCOMPARED = {
    "changes": "It is a WebSocket",
    "live/{document}": "It is a WebSocket",
    "bundle": "It is bytes, in the order of arrival",
    "bundled-exhibits": "It is bytes, of the files that this laptop has fetched",
    "evidence/{version}": "It is bytes, in the order of arrival",
    "log": "It is the order of arrival",
    "stints/{who}/last-excluded": "It is a sample of what arrived last",
    "ticket": "It has this laptop's addresses",
}
# A time is that beside the next signature which a laptop has kept. The others are of this laptop's log, and of who holds a file.
LOCAL_FIELDS = {"claimed_at_s", "may_be_earlier", "operations", "holders", "at_risk"}
# Tips are a set. Someone's acts are listed as they arrived, since `revoke --since` goes by that where nothing signed orders them.
UNORDERED = re.compile(r"tips|names|stints/\w+")
NOW = str(2**31)


def bundle(peer: Peer, bundles: list[str]) -> None:
    bundles.append(str(PLACE / f"{len(bundles)}.bundle"))
    peer.ask("bundle", "write", "d", bundles[-1])


def work(peer: Peer) -> None:
    """One of everything that an editor can do."""
    name = peer.name
    peer.ask("edit", "d", "terms", "--at", peer.cat("terms").index("400"), "--delete", 3, "--insert", f"{len(name)}{name}")
    for at, letter in enumerate("No. "):
        peer.type(letter, at=at)
    peer.type(f"Notes of {name}.", document=name)
    (file := PLACE / f"{name}.txt").write_text(f"The exhibit of {name}.")
    peer.ask("attach", "d", file)
    peer.up("--manual")
    comment(peer, "start", f"Asked by {name}")
    ask(peer, "suggestions", {"document": id_of(peer), "at": peer.cat().index("start"), "delete": 5, "insert": name})
    name_version(peer, f"By {name}")
    peer.stop()


def write_history(observer: Peer) -> tuple[list[Peer], list[str]]:
    """Everyone, and bundles that hold the history between them. The first is the observer's first copy."""
    ann, bob, fay, cy, dee = people = board("Ann Bob Fay", "Ann Bob Fay", "Cy Dee")
    gus, bundles = Peer("Gus"), []
    ann.type("The rent is 400 pounds.\nNotice is written.", document="terms")
    ann.grant(observer, "admin")
    carry(ann, *people[1:])
    bundle(ann, bundles)
    twins = [second_laptop(it) for it in (cy, dee)]
    bob.grant(gus, "admin")
    carry(bob, gus)
    gus.grant(Peer("Guss editor"))
    for peer in ann, bob, cy, dee, gus:
        work(peer)
    for twin in twins:
        twin.type("By her other laptop. ")
        twin.type("Her other notes.", document=twin.name)
        twin.ask("edit", "d", "terms", "--at", 0, "--delete", 4)
    for peer in ann, bob, cy, dee, *twins, gus:
        bundle(peer, bundles)
    ann.ask("revoke", "d", bob.key, "--yes")
    for admin, role in (bob, "reader"), (fay, "admin"), (fay, "editor"), (ann, "reader"):
        # Each act claims a time of its own.
        time.sleep(1.1)
        admin.grant(Peer(f"{admin.name}s {role}"), role)
        bundle(admin, bundles)
    fay.ask("revoke", "d", cy.key, "--yes")
    bob.ask("revoke", "d", fay.key, "--yes")
    for peer in ann, bob, fay:
        bundle(peer, bundles)
    return [*people, gus], bundles


def get(peer: Peer, path: str) -> Any:
    try:
        answer = ask(peer, path, raw=True).decode(errors="replace")
    except Refused as refusal:
        return f"refused: {refusal}"
    try:
        return shared(path, json.loads(answer))
    except ValueError:
        return answer


def shared(name: str, value: Any) -> Any:
    """What must be the same everywhere of a route's answer, or of a field."""
    if isinstance(value, dict):
        return {field: shared(field, it) for field, it in value.items() if field not in LOCAL_FIELDS}
    if isinstance(value, list):
        items = [shared("", it) for it in value]
        return sorted(items, key=json.dumps) if UNORDERED.fullmatch(name) else items
    return value


def paths(peer: Peer, people: list[Peer]) -> list[str]:
    """Each route, for every value that its parameters have in this dossier."""
    request = urllib.request.Request(peer.started["api"].rstrip("/") + "/openapi.json", headers={"Authorization": "Bearer " + peer.started["token"]})
    described = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))["paths"]
    routes = {path.removeprefix(PREFIX) for path, methods in described.items() if path.startswith(PREFIX) and "get" in methods}
    assert UNCOMPARED.keys() <= routes, "a route that is listed has gone"
    documents, versions = ask(peer, "documents"), [it["id"] for it in ask(peer, "versions")]
    values = {
        "name": [it["name"] for it in documents],
        "document": [it["id"] for it in documents],
        "exhibit": [it["id"] for it in ask(peer, "exhibits")["exhibits"]],
        "version": [*versions, NOW],
        "from": versions,
        "to": [NOW],
        "until": [NOW],
        "operations": [NOW],
        "who": [it.key for it in people],
        "op": sorted(set(re.findall(r"\b[0-9a-f]{64}\b", ask(peer, "log", raw=True).decode()))),
    }
    found = []
    for route in sorted(routes - UNCOMPARED.keys()):
        names = re.findall(r"{(\w+)}", route)
        assert all(values[it] for it in names), f"nothing to ask of {route}"
        found += [route.format(**dict(zip(names, it))) for it in itertools.product(*(values[name] for name in names))]
    return [it + "?words=start" * (it == "search") for it in found]


def difference(one: Any, other: Any, at: str = "") -> str | None:
    """The first place at which two answers differ."""
    if isinstance(one, dict) and isinstance(other, dict):
        parts = (difference(one.get(it), other.get(it), f"{at}.{it}") for it in sorted(one.keys() | other.keys()))
    elif isinstance(one, list) and isinstance(other, list) and len(one) == len(other):
        parts = (difference(*pair, f"{at}[{nth}]") for nth, pair in enumerate(zip(one, other)))
    else:
        return None if one == other else f"{at}: {str(one)[:200]} and {str(other)[:200]}"
    return next(filter(None, parts), None)


def another_home(owner: Peer, label: str) -> Peer:
    """An empty home with the same key. A copy of the whole home would wait as a restored one does."""
    home = Peer(label)
    for file in "key", "key.copy":
        (home.home / file).write_bytes((owner.home / file).read_bytes())
    home.key = home.ask("id", "--name", owner.name)["key"]
    assert home.key == owner.key
    return home


def story() -> Iterator[str]:
    first = Peer("Olga")
    _, backward, whole, synced = homes = [first, *(another_home(first, it) for it in ("backward", "whole", "synced"))]
    people, bundles = write_history(first)
    for home, order in (first, bundles), (backward, bundles[:1] + bundles[:0:-1]):
        home.up("--manual")
        for file in order:
            home.ask("bundle", "read", file)
    carry(first, whole)
    ann = people[0]
    carry(backward, ann)
    ann.up("--manual")
    synced.ask("join", ann.ask("ticket", "d")["ticket"])
    synced.up("--manual")
    for exhibit in ask(synced, "exhibits")["exhibits"]:
        ask(synced, f"exhibits/{exhibit['id']}/fetch", {})
    ann.stop()
    whole.up("--manual")

    asked = paths(first, people)
    expected = {path: get(first, path) for path in asked}
    for is_restarted in False, True:
        for home in homes:
            if is_restarted:
                home.stop()
                home.up("--manual")
            for path in asked:
                if where := difference(expected[path], get(home, path)):
                    yield f"\n{home.name}{', restarted,' * is_restarted} differs in {path}{where}"
    print(f"{len(asked)} answers compared, of which {sum(str(it).startswith('refused') for it in expected.values())} are refusals")


tell(story)
