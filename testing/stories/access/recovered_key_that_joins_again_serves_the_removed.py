"""Ben has heard that Cy is removed, and his disk dies. He runs `recover`, and joins again with the ticket that Ann gave him. She is
offline, so the ticket leads to Cy's unaltered peer, which has not heard. Ben is told "Your copy is complete", and not whose it is.
He has named only Ann and heard only Cy, yet his home waits for nobody, and Cy gets his new text.

Promises: 91, 13, 29. The manual: "The first member to call may be someone whose removal it has forgotten". THREAT_MODEL.md: "Join through someone you trust".
Right result: Cy is sent nothing until Ben has heard a second member or a hub, as when the same copy comes by bundle (the control).
Cause: node dossier/open.rs calls `note_restored` for a lost disk only in `complete_by_bundle`. On `Event::Completed` it holds back votes alone, whoever the source was.
"""
from office import *
from disks import admit, carry, offline_founder
from upkeep import secret


def story():
    ann, ben, cy = offline_founder("Ann"), Peer("Ben"), Peer("Cy")
    admit(ann, cy, Peer("Dee"))
    ann.up()
    cy.up()
    ann.ask("sync", "d", "--with", cy.address)
    ticket = ann.grant(ben)
    ben.ask("join", ticket)
    ann.ask("sync", "d", "--with", cy.address)
    cy.stop()
    ann.ask("revoke", "d", cy.key)
    ben.ask("sync", "d", "--with", ann.address)
    ann.stop()
    assert cy.key not in ben.ask("members", "d")["members"]

    phrase = ben.ask("seal", "--new-passphrase-file", secret("passphrase", "correct horse battery"))["phrase"]
    shutil.rmtree(ben.home)
    ben.ask("recover", "--phrase-file", secret("phrase", phrase))
    cy.up()
    if FAULT:
        ben.show("join", ticket)
    else:
        carry(cy, ben)
    ben.type("The source is Kim. ")
    ben.up()
    cy.show("sync", "d", "--with", ben.address)
    if "Kim" in cy.cat():
        yield "the removed Cy reads what Ben wrote after he had heard nobody but Cy"


tell(story)
