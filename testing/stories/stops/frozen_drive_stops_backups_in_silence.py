"""Ann backs up to a shared drive, which stops answering, as a network drive does when its server is gone. The next backup waits for it, and never
fails. Two days later the editor shows no warning. She chooses another folder, and that request waits for the dead drive too.

Right: "after a day with no complete backup, every page says so", and no request hangs. With CONTROL=1 the drive is unplugged instead.
"""

import json
import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Iterator

from disks import offline_founder
from hubs import days_pass
from office import CLEANUP, FAULT, PLACE, Peer, tell, until
from operating import Stick, with_own_mounts
from upkeep import begin_backups

with_own_mounts()


def state(peer: Peer) -> dict:
    """What the editor's banner reads."""
    request = urllib.request.Request(peer.started["api"].rstrip("/") + "/api/backup", None, {"Authorization": "Bearer " + peer.started["token"]})
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))


def story() -> Iterator[str]:
    ann, drive = offline_founder("Ann"), Stick("drive")
    begin_backups(ann)
    ann.ask("backup", "to", drive.path)
    days_pass(2)
    ann.up()
    ann.type("New work. ")
    if FAULT:
        os.kill(drive.driver.pid, signal.SIGSTOP)
        CLEANUP.append(lambda: drive.driver.send_signal(signal.SIGCONT))
    else:
        drive.close()
    assert until(lambda: (it := state(ann))["is_running"] or it["failure"], 120), "no backup began"
    if not until(lambda: state(ann)["is_overdue"], 60):
        yield f"no page warns, though the last complete backup is {state(ann)['age_s'] // 3600} hours old"
    began = time.monotonic()
    try:
        ann.show("backup", "to", PLACE / "stick", timeout=60)
    except subprocess.TimeoutExpired:
        yield f"choosing another folder has no answer after {time.monotonic() - began:.0f} s"


tell(story)
