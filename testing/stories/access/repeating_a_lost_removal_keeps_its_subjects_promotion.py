"""Ann's disk spoils her removal of the admin Mal. He then promotes the reader Ed to admin, and that reaches her while he is barred.
She repeats the removal, as she is asked to, and Ed stays an admin on Mal's word alone. With CONTROL=1 the disk spoils nothing.

Promises: 15 (after "final", nothing that he signs counts), 77, 89.
Right result: Ed is the reader that Ann made him.
Cause: promotions are taken back only when the removal that is repeated missed a move (tideline-api permissions/appointees.rs).
"""
from office import *
from acts import role
from disks import admit, carry, offline_founder, spoil, written_by


def story():
    ann, mal, ed = offline_founder("Ann"), Peer("Mal"), Peer("Ed")
    ann.grant(ed, "reader")
    admit(ann, mal, role="admin")
    removal = written_by(ann, lambda: ann.ask("revoke", "d", mal.key))
    if FAULT:
        spoil(ann, removal)
    mal.grant(ed, "admin")
    carry(mal, ann)
    if FAULT:
        ann.show("status", "d")
        assert ann.show("revoke", "d", mal.key, "--yes", "--despite-damage").returncode == 0
    assert role(ann, mal) is None
    if role(ann, ed) == "admin":
        yield "with Mal's lost removal repeated, reader Ed is an admin on Mal's word alone"


tell(story)
