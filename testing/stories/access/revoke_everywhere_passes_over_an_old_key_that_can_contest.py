"""`revoke --everywhere` passes over the same person's earlier key, which can still contest its replacement.

Ann is senior to Mal, and he to Ben, who has replaced Mal's key. When Mal leaves, Ann removes him everywhere, and is told that it is final.
From his old laptop he removes Ben, is an admin again, and reads on. With CONTROL=1 she removes the old key everywhere too.

Promises: 15, 80, 13.
Right result: the command fails and names the old key, as it does if that is a member.
Cause: tideline permissions/other_keys.rs, `places` looks only at members, where dismissal.rs asks for any foothold.

"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    _, ann, mal, ben = offline_office(Mal="admin", Ben="admin")
    laptop = Peer("MalsNewLaptop")
    assert ben.show("replace-key", "d", mal.key, laptop.key, "--yes").returncode == 0
    assert carry(ben, ann)
    done = ann.show("revoke", "--everywhere", laptop.key, "--yes")
    if done.returncode or mal.key[:8] in done.stdout:
        return
    if not FAULT:
        ann.ask("revoke", "--everywhere", mal.key)
    ann.show("status", "d")
    mal.ask("revoke", "d", ben.key)
    carry(mal, ann)
    ann.show("status", "d")
    if reads_new_text(ann, mal, "d"):
        yield "Mal, whom Ann removed everywhere, is back by his old key and reads her new text"


tell(story)
