"""Dee leaves a report of 8 MB and a correction at the hub. Bob removes her, so Ben takes only her allowance of that. The removal then lapses, since Ann
had removed Bob, and all of Dee's work counts. Ann and Ben visit in turn, and each is told that everything is collected and left. Ben's text still lacks
the correction, which Ann has and the hub holds. The control's report is 4 MB.

Promises: 23 (laptops converge by a hub), 22, 8.
Right result: Ben gets the correction.
Cause: mailbox collecting.rs `take_pack` and `note_failure` remembered nothing of a needed pack that was declined or shunned while its poster was finally
removed. When she was a member again no report fell due, while Ann believed her labels and posted nothing.
"""
from office import *
from hubs import Hub, office, sync_says_left, visit


def story():
    ann, bob, dee, ben = office([Hub()], "Bob", "Dee", "Ben")
    ann.grant(bob, "admin")
    visit(ann, bob, dee, ben)
    dee.put("report", prose(8 if FAULT else 4))
    dee.type("It was 900. ")
    assert sync_says_left(dee)

    bob.ask("revoke", "d", dee.key)
    ann.ask("revoke", "d", bob.key)
    visit(bob, ben)
    for _ in range(3):
        assert sync_says_left(ann)
        ben.show("sync", "d")
    assert "900" in ann.cat() and dee.key in ben.ask("members", "d")["members"]
    if ben.cat() != ann.cat():
        yield "after three visits each, Ben lacks the correction that counts again"


tell(story)
