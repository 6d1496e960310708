"""Ben replaces Mal's key while Ann, who is offline, removes Mal and is told that it is final. When they meet, Mal is an editor by his new key,
nobody has an alert, and he reads what Ann writes next.

Promises: 13, 15 (after "final", the removed person stays out), 83.
Right result: the new key gets nothing new until an admin who knows of the removal keeps it, as when a removal misses a move.
Cause: tideline permissions/plan.rs:441-470 signs a replacement as an ordinary grant, which nothing ties to the old key's role.
Fails with: Mal, whose removal was final, reads Ann's new text by his new key
Known issue: Replaced keys
"""
from office import *
from texts import meet, team
from clauses import reads_new_text


def story():
    ann, mal, ben = team("start", "Mal", admins=["Ben"])
    laptop = Peer("MalsNewLaptop")
    if FAULT:
        ben.ask("replace-key", "d", mal.key, laptop.key)
        ben.ask("bundle", "write", "d", PLACE / "first copy")
        laptop.ask("bundle", "read", PLACE / "first copy")
    assert "final" in ann.show("revoke", "d", "Mal", "--yes").stdout
    meet(ann, ben)
    ann.show("status", "d")
    if reads_new_text(ann, laptop if FAULT else mal, "d"):
        yield "Mal, whose removal was final, reads Ann's new text by his new key"


tell(story)
