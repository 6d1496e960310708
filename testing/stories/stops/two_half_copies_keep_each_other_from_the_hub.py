"""Two half copies keep each other from the hub.

The joins of Bob and Cy break off, and the hub goes down. `status` tells them to sync with any member, so they sync with each other. The hub
comes back with a whole copy for both. Neither visits it while they are connected, so neither can edit, and `status` says that the hub does not answer.
With CONTROL=1 they never connect.

Promises: 22, 23 (a killed hub costs only time), 119.
Right result: each collects the rest once the hub is back.
Cause: node mail/schedule.rs, `is_copying_from_a_peer` skips every visit while there is any stream, even one that can bring nothing.

"""
from office import *
from hubs import Hub, office, visit
from moves import die_beyond


def story():
    hub = Hub()
    (ann,), bob, cy = office([hub]), Peer("Bob"), Peer("Cy")
    ann.grant(bob)
    ticket = ann.grant(cy)
    ann.put("report", prose(6))
    visit(ann)
    for peer in bob, cy:
        peer.run("join", ticket, preexec_fn=die_beyond(2 << 20))
        assert not peer.ask("status", "d")["complete"]
    hub.stop()
    bob.up()
    cy.up()
    if FAULT:
        cy.ask("sync", "d", "--with", bob.address)
    # The visits with which they started must have failed.
    time.sleep(15)
    hub.up()
    if not until(lambda: bob.ask("status", "d")["complete"], int(os.environ.get("W", 30))):
        assert "is connected" in bob.show("status", "d").stdout
        yield "Bob has not collected the rest of his copy, 30 s after the hub came back"


tell(story)
