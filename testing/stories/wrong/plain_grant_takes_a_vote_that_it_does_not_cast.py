"""Ben, an admin who is no trustee, runs `grant --drop` or `grant --uphold` with the id of a removal. He has no vote to give or withdraw,
yet the grant goes ahead without a word of that. With CONTROL=1 he gives neither option.

Promise: 82.
Right result: the command is refused, or says that the option did nothing.
Cause: only a grant that is also a vote reads those options (journal/bugs/offered_appointment_cannot_name_a_drop.md).
"""
from office import *
from disks import admit, carry, offline_founder


def story():
    ann, ben, mal = offline_founder("Ann"), Peer("Ben"), Peer("Mal")
    admit(ann, ben, role="admin")
    ann.grant(mal)
    removal = ann.ask("revoke", "d", mal.key)["op"]
    carry(ann, ben)
    for option, guest in ("--drop", Peer("Cy")), ("--uphold", Peer("Dee")):
        done = ben.show("grant", "d", guest.key, "--role", "editor", "--yes", *[option, removal] * FAULT)
        assert FAULT or done.returncode == 0
        if option in done.args and done.returncode == 0 and option not in done.stdout + done.stderr:
            yield f"a grant by someone with no vote took {option} in silence"


tell(story)
