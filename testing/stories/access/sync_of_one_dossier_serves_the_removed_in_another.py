"""With no peer running, `tideline sync e` hands the new text of another dossier, d, to someone whose removal from d waits at the same hub.

The command never reads d's mailbox, but it shows itself to d's members at the relay, and serves them. The hub's first answer has
even told it that d has a new alarm. With CONTROL=1 Ben runs `up` in place of `sync`.

Promise: 118 (on a new network, hubs are asked for removals before anyone is served); 108 (commands go online only when they must).
Right result: Mal does not get Ben's text. A command either serves no other dossier, or hears that dossier's hubs first.
Cause: tideline network.rs:174 makes a command's peer manual; node mail/gate.rs:138 then holds nobody back, while network/hubs.rs:107
still seeks the members of every dossier.
Needs: root, unshare, nsenter, ip, nft
Fails with: a sync of another dossier gave Mal Ben's new text, while her removal
"""
from wires import *
from office import *
from hubs import noise


def story():
    hub = HubMachine().up()
    ann, ben, mal = map(Laptop, ["Ann", "Ben", "Mal"])
    share(ann, ben, mal, hubs=[hub])
    ben.ask("new", "e", "--hub", hub.address)
    ben.grant(ann, dossier="e")
    ben.put("report", noise(3), dossier="e")
    ann.ask("revoke", "d", "Mal")
    ann.show("sync", "d")
    # Mal's firewall keeps the mailboxes' answers out, so her peer does not hear.
    mal.machine.drop("udp sport 444")
    mal.up()
    mal.cat()
    time.sleep(2)

    ben.type("Secret. ")
    ben.machine.shape(8, 8, 80)
    if FAULT:
        ben.show("sync", "e")
    else:
        ben.up()
    time.sleep(5)
    print("Mal reads", repr(mal.cat()))
    if "Secret" in mal.cat():
        yield "a sync of another dossier gave Mal Ben's new text, while her removal was waiting at that very hub"


tell(story)
