"""With no peer running, `tideline sync` hands new text to a removed member before it has read the removal that waits at the hub.

Ann removes Mal and leaves that at the hub. Ben, who was offline, writes and runs `sync`. Mal's unchanged peer is at the hub's relay,
sees Ben arrive, dials him, and is served at once. The hub is honest. The first packets of its mailbox's answer are lost, so that
comes a fraction of a second late, which is within the 1.5 s that peers are to wait.
With CONTROL=1 Ben runs `up` in place of `sync`, on the same network, and Mal gets nothing.

Promise: 118 (on a new network, hubs are asked for removals before anyone is served).
Right result: Mal does not get Ben's text, and Ann does.
Cause: tideline network.rs:174 makes a command's peer manual, and node mail/gate.rs:138 holds nobody back for a manual peer,
though it answers calls through the relay.
Needs: root, unshare, nsenter, ip, nft
Fails with: the sync that told Ben of Mal's removal first gave Mal his new text
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben, mal = map(Laptop, ["Ann", "Ben", "Mal"])
    share(ann, ben, mal, hubs=[hub])
    ann.ask("revoke", "d", "Mal")
    ann.show("sync", "d")
    # Mal's firewall keeps the mailboxes' answers out, so her peer does not hear.
    mal.machine.drop("udp sport 444")
    mal.up()
    mal.cat()
    time.sleep(2)
    ben.type("Secret. ")

    times = []

    def is_early_answer(frame):
        if frame[12:14] == b"\x08\x00" and frame[23] == 17 and frame[34:36] == (444).to_bytes(2, "big"):
            times.append(time.monotonic())
            return times[-1] - times[0] < 0.1

    ben.machine.downward.loses = is_early_answer
    ben.machine.shape(50, 50, 4)
    if FAULT:
        ben.show("sync", "d")
    else:
        ben.up()
    assert until(lambda: mal.key in ben.ask("members", "d")["removed"]), "Ben did not hear the hub"
    assert until(lambda: ann.run("sync", "d") and "Secret" in ann.cat()), "Ann did not get Ben's text"
    time.sleep(2)
    print("Mal reads", repr(mal.cat()))
    if "Secret" in mal.cat():
        yield "the sync that told Ben of Mal's removal first gave Mal his new text"


tell(story)
