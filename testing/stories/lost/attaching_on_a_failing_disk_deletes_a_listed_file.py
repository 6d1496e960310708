"""Ann's disk fails as an exhibit is listed, so that the edit can be neither confirmed nor wiped. Her peer deleted the file's bytes. After a
restart the exhibit was on the list, and nobody had it. She attaches one file, and then a folder. With CONTROL=1 the edit can be wiped.

Right result: an exhibit that is listed can be read.
Needs: strace
"""
from collections.abc import Iterator

from disks import offline_founder
from moves import fetch
from office import FAULT, PLACE, tell
from scripting import afflict


def story() -> Iterator[str]:
    folder = PLACE / "scans"
    folder.mkdir()
    (folder / "deed").write_bytes(b"The deed.")
    for name, source in {"Ann": folder / "deed", "Amy": folder}.items():
        ann = offline_founder(name)
        ann.up("--manual")
        ann.type("Note: ")
        [log] = (ann.home / "dossiers").glob("*.db")
        disk = afflict(ann, [f"{log}-wal"], "fsync,fdatasync:error=EIO", *["ftruncate:error=EROFS"] * FAULT)
        assert ann.show("attach", "d", source).returncode
        ann.kill()
        disk.wait()
        if ann.ask("exhibits", "d")["exhibits"] and fetch(ann) != b"The deed.":
            yield f"attaching {source.name} left an exhibit that is listed, and whose bytes are gone"


tell(story)
