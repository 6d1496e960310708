"""`revoke --everywhere` fails for a gap, though every colleague has synced directly.

Ben's parcel expires while Ann is away. She then syncs directly with him, her only colleague, and both are done. Yet a removal everywhere of someone
who was never in that dossier fails, and tells her, its only admin, to ask an admin. It succeeded before the command looked for gaps.
With CONTROL=1 she is away for 29 days.

Promises: 80, 117 (a gap lasts until a colleague who missed none answers).
Right result: the command succeeds.
Cause: tideline permissions/dismissal.rs, `require_all_news` heeds a gap, which only an answer at the hub can end.
"""
from office import *
from disks import meet
from hubs import *


def story():
    hub, mal = Hub(), Peer("Mal")
    ann, ben = office([hub], "Ben")
    ann.ask("new", "other")
    ann.grant(mal, dossier="other")
    ben.type("late ")
    visit(ben)
    days_pass(31 if FAULT else 29, hub)
    visit(ann)
    assert "Both are done" in meet(ann, ben).stdout and ann.cat() == "late start"
    if ann.show("revoke", "--everywhere", mal.key, "--yes").returncode:
        yield "the removal everywhere fails, though Ann holds all that her only colleague has"


tell(story)
