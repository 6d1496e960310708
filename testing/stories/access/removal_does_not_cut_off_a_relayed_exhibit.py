"""A removal does not cut off an exhibit that is leaving through the relay: the holder's laptop goes on sending it for many seconds.

Ann's uplink has 0.5 Mbit/s. She removes Mal in mid-transfer, and about a megabyte more then leaves her laptop for Mal.
With CONTROL=1 the routers allow a direct path, and the transfer is cut off.

Promise: 74 (a removed person gets no exhibit; a transfer under way is cut off); PROTOCOL, Exhibits ("what was queued is not sent").
Right result: Mal's fetch fails, and under 200 kB leaves for her after the removal.
Cause: net hubs/link.rs:101 and :160 queue 512 batches of packets ahead of the line, and the kernel's buffer holds more.
QUIC counts those as sent, so the reset in node exhibits/serving.rs:85 takes nothing back, and waits behind them.
Needs: root, unshare, nsenter, ip, nft
Fails with: bytes reached her in the
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, mal = Laptop("Ann"), Laptop("Mal")
    share(ann, mal, hubs=[hub])
    if FAULT:
        ann.machine.drop(f"ip saddr {mal.machine.ip}")
        mal.machine.drop(f"ip saddr {ann.machine.ip}")
    ann.machine.shape(8, 0.5, 60)
    file, copy = PLACE / "sources.pdf", PLACE / "copy.pdf"
    file.write_bytes(os.urandom(4_000_000))
    ann.ask("attach", "d", file)
    ann.up()
    mal.up()
    assert until(mal.partners) and delay(ann, mal, "Before. ", 10)
    time.sleep(2)

    sizes = []
    mal.machine.downward.loses = lambda frame: sizes.append(len(frame))
    fetch = subprocess.Popen(mal.command("fetch", "d", file.name, copy))
    CLEANUP.append(fetch.kill)
    assert until(lambda: sum(sizes) > 1_170_000, 60) and fetch.poll() is None
    ann.ask("revoke", "d", "Mal")
    before, began = sum(sizes), time.monotonic()
    assert before < 3_000_000
    until(lambda: fetch.poll() is not None, 45)
    after = f"{sum(sizes) - before} bytes reached her in the {time.monotonic() - began:.0f} s after her removal"
    print(after)
    if copy.exists() and copy.read_bytes() == file.read_bytes():
        yield "Mal got the whole exhibit: " + after
    elif sum(sizes) - before > 200_000:
        yield after


tell(story)
