"""A peer and a hub are started with their output added to a log on the same disk as their homes. That disk fills. Each would start on it,
but exits at once because its first line cannot be written, so colleagues get nothing from it until someone makes room.

Promise: 31. After its disk has filled, a peer starts again. A hub is meant to as well (cli commands/hub.rs:76).
Right: both run and serve, as they do when their output goes elsewhere.
Cause: cli commands/up.rs:94 and commands/hub.rs:49 return the failure to print.
Needs: root
Fails with: exits with
"""
from office import *
from disks import *


def story():
    starts = {"peer": "up --no-open --listen 127.0.0.1:0 --api 127.0.0.1:0 --no-discovery", "hub": "hub --listen 127.0.0.1:0 --metrics 127.0.0.1:0"}
    for name, words in starts.items():
        machine = peer_on_disk(name, 8)
        machine.process = subprocess.Popen(machine.command(*words.split()), stdout=subprocess.PIPE)
        assert machine.process.stdout.readline()
        machine.kill()
        fill(machine)

        with open((machine.home if FAULT else PLACE) / "today.log", "a") as log:
            machine.process = subprocess.Popen(machine.command(*words.split()), stdout=log, stderr=log)
        if until(lambda: machine.process.poll() is not None, 4):
            yield f"the {name} exits with {machine.process.returncode}"


tell(story)
