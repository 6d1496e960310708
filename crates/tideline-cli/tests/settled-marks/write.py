"""Writes `home` and `texts.json` here, with the program in TIDELINE_BIN and testing/stories/lib on PYTHONPATH."""
import itertools, json, shutil
from collections.abc import Iterator
from pathlib import Path

from office import PLACE, Peer, tell
from texts import hear, meet, team

HERE = Path(__file__).parent
LAYOUTS = {
    "prose": "The lease runs a year.\nThe tenant shall not pay 400 pounds.\nPets are allowed.\nKeys are returned.\n",
    "list": "The tenant shall:\nmend the roof;\nnot pay 400 pounds;\nkeep no pets; and\nreturn the keys.\n",
}
PAIRS = [
    ("figure", "figure"), ("figure", "word"), ("move", "figure"), ("move", "word"), ("move", "move"), ("move", "drop"),
    ("drop", "figure"), ("join", "figure"), ("sort", "figure"), ("sort", "word"), ("add", "add"),
]
WAYS = ["first", "last", "as it is", "typed in first", "changed after", "moved after"]


def edit(peer: Peer, name: str, old: str, new: str, at: int | None = None) -> None:
    at = peer.cat(name).index(old) if at is None else at
    peer.ask("edit", "d", name, "--at", at, "--delete", len(old), f"--insert={new}")


def act(peer: Peer, name: str, kind: str) -> None:
    lines = peer.cat(name).splitlines(keepends=True)
    line = next((it for it in lines if "pay" in it), lines[0])
    is_ann = peer.name == "Ann"
    if kind == "figure":
        edit(peer, name, "400", "500" if is_ann else "900")
    elif kind == "word":
        edit(peer, name, "not ", "")
    elif kind == "add":
        edit(peer, name, "", "Notice is given in writing.\n", len(lines[0]))
    elif kind == "join":
        edit(peer, name, "\n", " ", peer.cat(name).index(line) - 1)
    elif kind == "sort":
        folder = PLACE / f"folder {name}"
        peer.ask("export", "d", folder)
        (folder / f"{name}.md").write_text("".join(lines[:1] + lines[:0:-1]))
        peer.ask("import", "d", folder)
    else:
        edit(peer, name, line, "")
        if kind == "move":
            edit(peer, name, "", line, len(peer.cat(name)) if is_ann else 0)


def settle(peer: Peer, name: str, way: str) -> int:
    """Returns how many choices that took."""
    for count in itertools.count():
        cards = [it for it in peer.ask("collisions", "d")["listed"] if it["document_name"] == name]
        if not cards:
            return count
        wordings = len(cards[0]["wordings"])
        how = "--as-it-is" if way == "as it is" or not wordings else wordings if way == "last" else 1
        peer.ask("choose", "d", cards[0]["id"], how)


def story() -> Iterator[str]:
    ann, ben, eve = team("Terms.", "Ben", "Eve")
    settled = []
    for layout, (hers, his), way in itertools.product(LAYOUTS, PAIRS, WAYS):
        name = f"{layout}, {hers} and {his}, {way}"
        edit(ann, name, "", LAYOUTS[layout], 0)
        hear(ben, ann)
        act(ann, name, hers)
        act(ben, name, his)
        meet(ann, ben)
        if way == "typed in first" and "pay" in ben.cat(name):
            edit(ben, name, "pay", "owe")
            hear(ann, ben)
        choices = settle(ann, name, way)
        hear(ben, ann)
        if way == "changed after" and "pay" in ben.cat(name):
            edit(ben, name, "pay", "owe")
        if way == "moved after":
            act(ben, name, "move")
        hear(ann, ben)
        if choices + settle(ann, name, way):
            settled.append(name)
    excluded = list(itertools.product(LAYOUTS, ["figure", "move", "join"], WAYS[:3]))
    names = [f"{layout}, on an excluded {kind}, {way}" for layout, kind, way in excluded]
    for name, (layout, _, _) in zip(names, excluded):
        edit(ann, name, "", LAYOUTS[layout], 0)
    hear(eve, ann)
    for name, (_, kind, _) in zip(names, excluded):
        act(eve, name, kind)
    hear(ben, eve)
    for name in names:
        edit(ben, name, "pay", "owe")
    ann.ask("revoke", "d", eve.key, "--yes")
    hear(ann, ben)
    settled += [name for name, (_, _, way) in zip(names, excluded) if settle(ann, name, way)]
    texts = {name: ann.cat(name) for name in settled}
    for card in ann.ask("collisions", "d")["listed"]:
        texts.pop(card["document_name"], None)
    if not texts:
        yield "no mark was settled"
    shutil.copytree(ann.home, HERE / "home")
    (HERE / "texts.json").write_text(json.dumps(texts, indent=0) + "\n")


tell(story)
