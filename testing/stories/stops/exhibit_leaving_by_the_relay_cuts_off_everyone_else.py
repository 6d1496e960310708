"""While one colleague fetches an exhibit from a laptop through the relay, that laptop's edits reach no other colleague, nor the mailbox.

Ann is on a network that passes only HTTPS, with an uplink of 0.5 Mbit/s. Ben fetches a film. Her packets for Cy and for the mailbox wait
behind a megabyte of it, so those connections time out, and so does every new dial. With CONTROL=1 her network passes UDP.

Promise: 8 (ten seconds) and 114 (removals and live edits overtake).
Right result: her edits reach Cy within ten seconds while the exhibit is on its way.
Cause: net hubs/link.rs:101 and :160 keep one queue, of 512 batches and in order of arrival, for all that goes through a hub, and nothing
limits the socket's unsent bytes. Nothing is lost there, so QUIC fills it with the exhibit's whole window (limits.rs:46).
Needs: root, unshare, nsenter, ip, nft
Fails with: s to reach Cy, who is fetching nothing
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben, cy = map(Laptop, ["Ann", "Ben", "Cy"])
    share(ann, ben, cy, hubs=[hub])
    if FAULT:
        ann.machine.upward.loses = ann.machine.downward.loses = lambda frame: frame[12:14] == b"\x08\x00" and frame[23] == 17
    ann.machine.shape(8, 0.5, 60)
    (PLACE / "film.mov").write_bytes(os.urandom(30 << 20))
    ann.ask("attach", "d", PLACE / "film.mov")
    for peer in (ann, ben, cy):
        peer.up()
    time.sleep(3)
    assert delay(ann, cy, "Before. ", 10) and until(lambda: "Before" in ben.cat())

    fetch = subprocess.Popen(ben.command("fetch", "d", "film.mov", PLACE / "copy.mov"), stdout=subprocess.DEVNULL)
    CLEANUP.append(fetch.kill)
    time.sleep(25)
    assert fetch.poll() is None, "the fetch ended"
    took = delay(ann, cy, "News. ", 45)
    ann.show("status", "d")
    print("The edit took", took)
    if took is None or took > 10:
        yield f"an edit of six letters took {took or 'over 45'} s to reach Cy, who is fetching nothing"


tell(story)
