"""Ann's disk loses one exhibit's file and spoils two others, and nobody else has them. She attaches their folder again. That said that all
had been attached before, and saved nothing, so she could delete her originals in good faith. With CONTROL=1 the disk loses nothing.

Right result: once the command has succeeded, every exhibit can be read.
"""
import random
from collections.abc import Iterator

from disks import offline_founder
from moves import fetch
from office import FAULT, PLACE, tell

SIZES = {"lost": 300_000, "noticed": 600_000, "unnoticed": 900_000, "sound": 10}


def story() -> Iterator[str]:
    ann, folder = offline_founder("Ann"), PLACE / "scans"
    folder.mkdir()
    for name, size in SIZES.items():
        (folder / name).write_bytes(random.Random(name).randbytes(size))
    ann.ask("attach", "d", folder)
    blobs = {it["name"]: next(ann.home.rglob(it["blob"])) for it in ann.ask("exhibits", "d")["exhibits"]}
    if FAULT:
        blobs["lost"].unlink()
        for name in ("noticed", "unnoticed"):
            blobs[name].write_bytes(b"spoilt" + blobs[name].read_bytes()[6:])
        assert fetch(ann, "noticed") is None

    other = PLACE / "other"
    other.write_bytes((folder / "lost").read_bytes() + b"more")
    assert ann.show("attach", "d", other, "--name", "lost").returncode
    if FAULT and ann.show("attach", "d", folder / "lost").returncode:
        yield "the lost file is refused by itself"
    if FAULT:
        blobs["lost"].unlink(missing_ok=True)
    ann.ask("attach", "d", folder)
    for name in SIZES:
        if fetch(ann, name) != (folder / name).read_bytes():
            yield f"the exhibit {name!r} cannot be read"
    if len(ann.ask("exhibits", "d")["exhibits"]) != len(SIZES):
        yield "an exhibit is listed twice"
    if ann.show("bundle", "write", "d", PLACE / "bundle").returncode:
        yield "no whole backup can be made"


tell(story)
