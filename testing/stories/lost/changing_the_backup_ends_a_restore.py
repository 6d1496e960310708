"""Ann restores her backup from a slow stick. Her backups belong on the office's drive, so while the restore runs she chooses *Change the folder…*,
or *Stop backing up* and then that drive. After five seconds the restore is called off. In the first case the remaining files are looked for on
the drive, and every backup fails. In the second they are forgotten with no word, and her new backup is called complete without them.

Right: the restore is finished first, or the change is refused. With CONTROL=1 she waits until the restore has ended.
"""

import os
from collections.abc import Iterator

from acts import api
from disks import offline_founder
from moves import attach, fetch
from office import FAULT, PLACE, Peer, tell, until
from upkeep import begin_backups, secret
from welcome import PASSPHRASE, submit

STICK = PLACE / "stick"


def restoring_laptop(name: str) -> Peer:
    """A running peer, for which each file of the stick takes a second to open."""
    laptop = Peer(name)
    laptop.up()
    assert submit(laptop, "backup/restore", {"folder": str(STICK), "phrase": (PLACE / "phrase").read_text()})
    files, plain = [f"-P{it}" for it in STICK.glob("*/*")], laptop.command
    slow = ["strace", "-Dfqq", "--seccomp-bpf", "-o", os.devnull, *files, "-e", "trace=openat", "-e", "inject=openat:delay_enter=1s"]
    laptop.command = lambda *words: [*slow, *plain("--passphrase-file", secret("passphrase", PASSPHRASE), *words)]
    laptop.up()
    laptop.command = plain
    assert until(lambda: api(laptop, "backup")["is_running"], 60), "the restore did not begin"
    assert FAULT or until(lambda: not api(laptop, "backup")["files_to_restore"], 180)
    return laptop


def story() -> Iterator[str]:
    ann = offline_founder("Ann")
    deeds = {f"deed {nth}": attach(ann, f"deed {nth}", 1000) for nth in range(8)}
    assert begin_backups(ann).returncode == 0
    for way in "changing", "stopping":
        drive = PLACE / f"drive for {way}"
        drive.mkdir()
        laptop = restoring_laptop(way)
        if way == "stopping":
            laptop.show("backup", "off", timeout=200)
        laptop.show("backup", "to", drive, timeout=200)
        laptop.show("backup", "now", timeout=200)
        if lost := [name for name, content in deeds.items() if fetch(laptop, name) != content]:
            yield f"after {way}, {len(lost)} of her {len(deeds)} exhibits did not come back"


tell(story)
