"""While Ben fetches an exhibit from Ann through the hub's relay, her keystrokes take well over ten seconds to reach him.

Ben's line has 1 Mbit/s. With CONTROL=1 the routers allow a direct path, and on that same line the edits pass the exhibit.

Promise: 8 (ten seconds) and 114.
Right result: each edit arrives within ten seconds while the exhibit is on its way.
Cause: hub limits.rs:48 lets 4 MiB wait for one client, whatever its line, and relay/fair_queue.rs:44 keeps one sender's packets in order.
Nothing is lost there, so QUIC fills that queue with a stream's whole window (net limits.rs:46, 3 MiB), and the exhibit's low priority
(node exhibits/serving.rs:17) decides nothing.
Needs: root, unshare, nsenter, ip, nft
Fails with: an edit of eight letters took
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben = Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=[hub])
    if FAULT:
        ann.machine.drop(f"ip saddr {ben.machine.ip}")
        ben.machine.drop(f"ip saddr {ann.machine.ip}")
    ben.machine.shape(1, 1, 60)
    (PLACE / "film.mov").write_bytes(os.urandom(30 << 20))
    ann.ask("attach", "d", PLACE / "film.mov")
    ann.up()
    ben.up()
    time.sleep(3)
    assert until(ben.partners) and delay(ann, ben, "Before. ", 10)

    fetch = subprocess.Popen(ben.command("fetch", "d", "film.mov", PLACE / "copy.mov"), stdout=subprocess.DEVNULL)
    CLEANUP.append(fetch.kill)
    began, delays = time.monotonic(), []
    while time.monotonic() - began < 50 and max(delays, default=0) <= 12:
        time.sleep(2)
        assert fetch.poll() is None, "the fetch ended"
        delays.append(delay(ann, ben, f"Edit {len(delays)}. ", 40) or 40)
    print("The edits took", delays)
    if max(delays) > 10:
        yield f"an edit of eight letters took {max(delays)} s, behind an exhibit"


tell(story)
