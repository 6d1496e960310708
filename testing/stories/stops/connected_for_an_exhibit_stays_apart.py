"""Ann fetches a large exhibit from Ben over a thin line. They are connected all the while, but her edit does not reach him.

Cause: node network/incidental.rs gives streams only to a connection that some dossier's own stream needs, and a fetch has none. If
each has partners enough in their own office, and nothing else joins the offices, only a random draw (rotation.rs) can open one.
Fix: count a connection that is busy with an exhibit as lasting.

Plays alone: it measures time.
"""
import select, socket, threading

from office import *
from crowds import *

BYTES_A_SECOND = 50_000


def thin_line(peer):
    """An address at which a running peer answers slowly."""
    line, (host, port) = socket.socket(type=socket.SOCK_DGRAM), peer.listen.split(":")
    line.bind(("127.0.0.1", 0))

    def forward():
        far, caller, began, sent = (host, int(port)), None, time.monotonic(), 0
        while time.monotonic() - began < 90:
            if select.select([line], [], [], 0.1)[0]:
                packet, source = line.recvfrom(65536)
                if source != far:
                    caller = source
                    line.sendto(packet, far)
                elif sent < BYTES_A_SECOND * (1 + time.monotonic() - began):
                    sent += line.sendto(packet, caller)

    threading.Thread(target=forward, daemon=True).start()
    return "127.0.0.1:%d" % line.getsockname()[1]


def close_direct_line(*peers):
    """Otherwise the two may find it, and the fetch is over at once."""
    ports = "{ %s }" % ", ".join(peer.listen.split(":")[1] for peer in peers)
    rules = "table inet thin { chain arriving { type filter hook input priority 0; udp sport %s udp dport %s drop; }; }" % (ports, ports)
    subprocess.run(["nft", rules], check=True)


def story():
    members = crowd(40, awake=6)
    ann, ben, office, shut = members[0], members[1], members[2:6], members[6:]
    (PLACE / "film").write_bytes(os.urandom(100 * BYTES_A_SECOND))
    ben.ask("attach", "d", PLACE / "film")
    ben.ask("bundle", "write", "d", PLACE / "listing", "--no-exhibits")
    ann.ask("bundle", "read", PLACE / "listing")
    # Only Ann dials, so Ben stands for an office that has partners enough. In the control she has none but him.
    ann.learn(office if FAULT else [])
    ann.roam()
    assert not FAULT or until(lambda: len(ann.partners()) == len(office)), "her office did not gather"
    ann.learn(shut if FAULT else [])

    close_direct_line(ann, ben)
    ann.api("network", {"peers": [{"key": ben.key, "address": thin_line(ben)}]})
    fetch = subprocess.Popen(ann.command("fetch", "d", "film", PLACE / "fetched"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    CLEANUP.append(fetch.kill)
    is_connected = lambda: ann.api("network")["peers"].get(ben.key, {}).get("connected")
    assert until(is_connected, 20), "the two never connected"
    ann.write("news ")
    took = until(lambda: ben.shows("news ") or not is_connected(), 15)
    assert is_connected() and fetch.poll() is None, "the fetch did not last"
    if took is None:
        yield "Ann and Ben were connected throughout, and her edit had not reached him in 15 s"


tell(story)
