"""A laptop on a thin line never hears of a removal that waits at an honest hub, and goes on giving new text to the person removed.

Half a megabyte of Ann's work comes in the same page as the removal. On 0.5 Mbit/s that page takes over five seconds, so the hub hangs up
in the middle of it, every time. A visit that has failed lets peers in. With CONTROL=1 the line has 8 Mbit/s.

Promise: 118 (hubs are asked for removals before anyone is served) and 22.
Right result: the page arrives, in nine seconds of the 30 that peers wait. Ben enforces the removal, and Mal gets nothing.
Cause: hub mailbox/service.rs:106 and :117 close a connection five seconds after a reply is queued (:139), and node mail/gate.rs:164
opens the gate at the first failure.
Needs: root, unshare, nsenter, ip, nft
Fails with: Mal was given Ben's new text while her removal was waiting at the hub
"""
from wires import *
from office import *
from hubs import noise, sync_says_left


def story():
    hub = HubMachine().up()
    ann, ben, mal = map(Laptop, ["Ann", "Ben", "Mal"])
    share(ann, ben, mal, hubs=[hub])
    ben.up()
    mal.up()
    mal.ask("sync", "d", "--with", ben.address)
    time.sleep(2)
    ben.stop()
    # Mal keeps away from the hub, and so has not heard.
    hub.machine.drop(f"ip saddr {mal.machine.ip}")
    ann.put("report", noise(0.6))
    ann.ask("revoke", "d", "Mal")
    assert sync_says_left(ann)

    ben.type("Secret. ")
    ben.machine.shape(0.5 if FAULT else 8, 0.5, 100)
    ben.up()
    heard = until(lambda: mal.key in ben.ask("members", "d")["removed"], 45)
    time.sleep(3)
    ben.show("status", "d")
    print("Ben heard after", heard, "and Mal reads", repr(mal.cat()))
    if "Secret" in mal.cat():
        yield "Mal was given Ben's new text while her removal was waiting at the hub"
    if not heard:
        yield "Ben has not heard of it in 45 s"


tell(story)
