"""Ann is a steward. Her disk spoils both copies of that setting, or loses both. She was then no steward, and nothing said so. If it happened
under a running peer, her next change of any setting wiped the rest. With CONTROL=1 only one copy goes.

Right result: a running peer puts the record back. Otherwise `status` tells of the loss, whatever is written since, until she accepts it.
"""
import json
from collections.abc import Iterator
from pathlib import Path

from disks import offline_founder
from office import FAULT, Peer, tell
from upkeep import secret


def play(name: str, file: Path, is_deleted: bool) -> Iterator[str]:
    ann = offline_founder(name)

    def harm() -> None:
        for copy in ("cooperative", "cooperative-copy")[: 1 + FAULT]:
            path = ann.home / "records" / f"{copy}.record"
            path.unlink() if is_deleted else path.write_bytes(bytes(100))

    def is_told() -> bool:
        return "steward" in str(ann.ask("status", "d").get("caveats"))

    ann.ask("steward", file)
    ann.up("--manual")
    assert ann.ask("steward", "--status")["on"]
    harm()
    ann.ask("steward", "--unlisted", "d")
    ann.stop()
    if not ann.ask("steward", "--status")["clerks"] or is_told():
        yield f"{name}'s running peer forgot its clerks"

    harm()
    if FAULT and not is_told():
        yield f"nothing tells {name} of the loss"
    ann.ask("steward", file)
    if is_told() != FAULT:
        yield f"once {name} has written the record again, the notice is wrong"
    ann.show("accept-loss", "d")
    if is_told() or not ann.ask("steward", "--status")["on"]:
        yield f"{name} cannot accept the loss"


def story() -> Iterator[str]:
    file = secret("cooperative.json", json.dumps({"clerks": [Peer(name).key for name in ("Cleo", "Clem")]}))
    yield from play("Ann", file, is_deleted=False)
    yield from play("Amy", file, is_deleted=True)


tell(story)
