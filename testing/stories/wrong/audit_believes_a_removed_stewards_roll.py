"""Ann and Ben are stewards of one dossier. While Ben's laptop is off, Ann removes him, removes Cy, and lets Dee in. The office's audit is right.
Then Ben's laptop starts, learns that he is out, and sends the office a last roll, from a copy that stops at his removal. The audit goes by
the roll that came last. From then on it says that Cy is in the dossier and that Dee is not, though Ann is online.

Right: the audit "lists who is in which dossier". With CONTROL=1 Ann only demotes Ben, so his copy goes on.
"""

import json
import time
from collections.abc import Iterator

from disks import carry, offline_founder
from office import FAULT, Peer, tell, until
from upkeep import secret


def story() -> Iterator[str]:
    ann, bureau = offline_founder("Ann"), Peer("Office")
    ben, cy, dee, *clerks = (Peer(name) for name in ("Ben", "Cy", "Dee", "Cleo", "Clem"))
    ann.grant(cy)
    ann.ask("grant", "d", ben.key, "--role", "admin", "--name", "Ben", "--yes")
    carry(ann, ben)
    bureau.up()
    file = secret("cooperative.json", json.dumps({"clerks": [it.key for it in clerks], "offices": [bureau.address]}))
    bureau.ask("office", file, secret("staff.csv", "name,card\n" + "\n".join(f"{it.name},{it.key}" for it in (ann, ben, cy, dee))))

    def seats() -> dict[str, str]:
        """Who is in the dossier, and on whose word."""
        return {it["name"]: it["by"] for it in bureau.ask("audit")["seats"]}

    for steward in ben, ann:
        steward.ask("steward", file)
        steward.up()
        assert until(lambda: seats().get("Ann") == steward.key, 60)
        time.sleep(1)  # An office dates rolls by the second.
    ben.stop()
    ann.ask("revoke", "d", ben.key) if FAULT else ann.ask("grant", "d", ben.key, "--role", "editor", "--yes")
    ann.ask("revoke", "d", cy.key)
    ann.grant(dee)
    assert until(lambda: "Dee" in seats(), 60) and "Cy" not in seats()
    time.sleep(1)
    ben.show("sync", "d", "--with", ann.address)
    ben.up()
    until(lambda: seats()["Ann"] == ben.key, 30)
    until(lambda: "Dee" in seats() and "Cy" not in seats(), 20)
    bureau.show("audit")
    if "Dee" not in seats():
        yield "the audit leaves out Dee, who is a member"
    if "Cy" in seats():
        yield "it lists Cy, who was removed"


tell(story)
