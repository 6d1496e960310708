"""A fixed bug. It was this: a laptop whose clock is two hours out, as after a dual boot, finds nobody on its network, and `status` sends its user to get a hub.

With CONTROL=1 it is half an hour out.

Promise: README, "Laptops on one network find each other", and the manual, where `status` says why something is stuck.
Right result: Ben gets the edit.
Needs: root, unshare, nsenter, ip, faketime
"""
from wires import *
from office import *


def start(laptop, **options):
    """Runs its peer as the launcher would, looking for colleagues on its own network."""
    words = laptop.command("--json", "up", "--api", "127.0.0.1:0", "--no-open")
    laptop.process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, **options)
    assert laptop.process.stdout.readline()


def story():
    ann, ben = Laptop("Ann"), Laptop("Ben")
    share(ann, ben)
    library = subprocess.check_output(["faketime", "-m", "now", "printenv", "LD_PRELOAD"], text=True).strip()
    start(ann)
    start(ben, env={**os.environ, "LD_PRELOAD": library, "FAKETIME": "+2h" if FAULT else "+30m", "FAKETIME_DONT_FAKE_MONOTONIC": "1"})
    if delay(ann, ben, "News. ", 45) is None:
        yield "45 s after Ann's edit, Ben has not got it on the same network"


tell(story)
