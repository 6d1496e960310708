"""A fixed bug. It was this: two laptops that are joined by a cable never find each other if one of them has any other address, such as a phone's or Docker's.

With no router each gives itself an address in 169.254/16. Ann also has twelve other networks, which do not lead to Ben.
`status` says that no colleague is on this network. With CONTROL=1 she has only the cable, and an edit passes in under a second.
The same happens to fd00::/8 addresses beside any IPv4 one.

Promise: README, "Laptops on one network find each other".
Right result: Ben gets the edit.
Needs: root, unshare, nsenter, ip
"""
from wires import *
from office import *


def start(laptop, **options):
    """Runs its peer as the launcher would, looking for colleagues on its own network."""
    words = laptop.command("--json", "up", "--api", "127.0.0.1:0", "--no-open")
    laptop.process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, **options)
    assert laptop.process.stdout.readline()


def story():
    for cable in "169.254.7.{}/16", "fd00::{}/64 nodad":
        ann, ben = Laptop(f"Ann{cable[:2]}"), Laptop(f"Ben{cable[:2]}")
        share(ann, ben)
        for machine in (ann.machine, ben.machine):
            machine.do("ip address flush dev line", f"ip address add {cable.format(machine.number)} dev line")
            for nth in range(12 * FAULT * (machine is ann.machine or "fd" in cable)):
                machine.do(f"ip link add other{nth} type veth peer name far{nth}", f"ip address add 10.{nth}.{machine.number}.9/24 dev other{nth}")
                machine.do(f"ip link set far{nth} up", f"ip link set other{nth} up")
        start(ann)
        start(ben)
        if delay(ann, ben, "News. ", 45) is None:
            ben.show("status", "d")
            yield f"45 s after Ann's edit, Ben has not got it over the cable between them, at {cable}"
        ann.stop()
        ben.stop()
        (PLACE / "first").unlink()


tell(story)
