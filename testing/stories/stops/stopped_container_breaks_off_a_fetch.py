"""A fixed bug. It was this: a fetch fails with "nobody who holds that file could be reached" when an interface that it does not use goes down. The holder is still there.

Ben's peer runs, the dossier has a hub, and he is fetching a scan from Ann while containers start and stop.
With CONTROL=1 they do not.

Promise: the manual, where an exhibit comes from anyone who has it and is online.
Right result: the fetch ends with the file.
Needs: root, unshare, nsenter, ip
"""
from wires import *
from office import *


def story():
    hub, ann, ben = HubMachine().up(), Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=[hub])
    (PLACE / "scan.bin").write_bytes(random.Random(0).randbytes(12_000_000))
    ann.ask("attach", "d", PLACE / "scan.bin")
    ben.machine.do("ip link add docker0 type veth peer name inner", "ip address add 172.17.0.1/16 dev docker0", "ip link set inner up", "ip link set docker0 up")
    ann.up()
    ben.up()
    ben.ask("sync", "d", "--with", ann.address)
    ben.machine.shape(3, 3, 60)

    # One stop was enough in two runs of seven, so here there are up to 16 in the 35 s that the file takes.
    fetch = subprocess.Popen(ben.command("fetch", "d", "scan.bin", PLACE / "copy.bin"), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    CLEANUP.append(fetch.kill)
    for state in ["up", "down"] * 16 * FAULT:
        ben.machine.do(f"ip link set docker0 {state}")
        until(lambda: fetch.poll() is not None, 1)
    said = fetch.communicate(timeout=180)[1]
    if fetch.returncode:
        assert delay(ann, ben, "News. ", 30), "Ann is out of reach"
        yield f"Ann was online throughout, and the fetch ended with: {said.splitlines()[0]}"


tell(story)
