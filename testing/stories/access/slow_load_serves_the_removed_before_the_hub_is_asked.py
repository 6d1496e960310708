"""After a crash, a laptop whose dossier takes over 1.5 s to load serves a removed member before it has so much as dialled the hub.

Ben's peer was killed, so it must load the dossier to learn its hubs. The wait for a "silent" hub runs out meanwhile.
Mal's unchanged peer, on the same network, is then served. The hub is honest and 200 ms away, and has held the removal all along.
With CONTROL=1 the disk is quick.

Promise: 118 (on a new network, hubs are asked for removals before anyone is served).
Right result: Mal does not get Ben's text, and Ann does.
Cause: node mail/gate.rs:155 counts the 1.5 s from going online, not from the first dial to that hub, and mail/schedule.rs:168 has no
route for a dossier until it has a summary.
Needs: root, unshare, nsenter, ip, nft, strace
Fails with: Ben's peer gave Mal his new text while the removal was waiting at a
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben, mal = map(Laptop, ["Ann", "Ben", "Mal"])
    share(ann, ben, mal, hubs=[hub])
    log = ben.home / "dossiers" / (ben.ask("status", "d")["dossier"] + ".db")
    ben.up()
    mal.up()
    mal.ask("sync", "d", "--with", ben.address)
    time.sleep(2)
    mal.stop()
    ben.machine.drop(f"ip saddr {hub.machine.ip}")
    hub.machine.drop(f"ip saddr {ben.machine.ip}")
    ann.machine.drop(f"ip saddr {ben.machine.ip}")
    ann.ask("revoke", "d", "Mal")
    ann.show("sync", "d")
    ben.type("Secret. ")
    ben.kill()

    # Mal keeps away from the hub, and so has not heard.
    ben.machine.drop()
    hub.machine.drop(f"ip saddr {mal.machine.ip}")
    hub.machine.shape(100, 100, 200)
    mal.up()
    mal.cat()
    time.sleep(2)
    plain = ben.machine.enter
    if FAULT:
        ben.machine.enter = plain + [*"strace -D -f -qq -o /dev/null -e inject=pread64:delay_enter=4s:when=1 -P".split(), str(log)]
    ben.up()
    ben.machine.enter = plain
    assert until(lambda: mal.key in ben.ask("members", "d")["removed"], 30), "Ben did not hear the hub"
    assert until(lambda: ann.run("sync", "d") and "Secret" in ann.cat()), "Ann did not get Ben's text"
    time.sleep(2)
    print("Mal reads", repr(mal.cat()))
    if "Secret" in mal.cat():
        yield "Ben's peer gave Mal his new text while the removal was waiting at a hub that it had not yet asked"


tell(story)
