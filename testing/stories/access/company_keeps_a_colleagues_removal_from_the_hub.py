"""Ann, who cannot reach the hub, removes Dee and tells Ben, who is in company. All of them left it to her to post, and for minutes
Cy, who has only the hub, did not hear of it.

Promises: 22, 118.
Right result: one of them leaves it at the hub within seconds.
Cause: in company a colleague's removal waited as her text does. It now waits no longer than on a laptop that is alone.
Needs: root, unshare, nsenter, ip, nft
"""
from wires import *
from office import *
from crowds import each
from disks import admit
from hubs import visit


def story():
    hub = HubMachine().up()
    ann, ben, pal, pam, cy = map(Laptop, ["Ann", "Ben", "Pal", "Pam", "Cy"])
    dee, *absent = each(lambda nth: Peer(f"absent{nth}"), range(31), threads=4)
    ann.ask("new", "d", "--hub", hub.address)
    ann.type("start")
    for member in absent:
        ann.grant(member)
    admit(ann, ben, dee, pal, pam, cy)
    visit(ann, ben, cy, pal, pam, ann)
    hub.machine.drop(f"ip saddr {ann.machine.ip}", f"ip saddr {cy.machine.ip} ip protocol tcp")
    cy.machine.drop(*(f"ip saddr {it.machine.ip}" for it in (ann, ben, pal, pam)))
    ben.up()
    for partner in (pal, pam) if FAULT else ():
        partner.up()
        ben.ask("sync", "d", "--with", partner.address)
    # The visits of their starts are over by now.
    time.sleep(10)
    ann.ask("revoke", "d", dee.key)
    ann.ask("sync", "d", "--with", ben.address)
    took = until(lambda: cy.run("sync", "d") and dee.key in cy.ask("members", "d")["removed"], 30)
    print(f"Cy heard after {took} s")
    if not took:
        yield "the removal that Ben knows of is not at the hub"


tell(story)
