"""Ann is a steward, and keeps one delicate dossier out of the office's rolls, since even who is in it is a secret. She moves it. Her peer at once
sends the office the roll of the new dossier, which has the same name and people. Neither the move nor its preview says so.

Right: "`steward --unlisted DOSSIER` keeps a dossier out of the rolls, and so out of all reports". With CONTROL=1 she does not move it.
"""

import json
from collections.abc import Iterator

from disks import offline_founder
from office import FAULT, Peer, tell, until
from upkeep import secret


def story() -> Iterator[str]:
    ann, bureau = offline_founder("Ann"), Peer("Office")
    source, late, *clerks = (Peer(name) for name in ("Source", "Late", "Cleo", "Clem"))
    ann.grant(source)
    bureau.up()
    file = secret("cooperative.json", json.dumps({"clerks": [it.key for it in clerks], "offices": [bureau.address]}))
    bureau.ask("office", file, secret("staff.csv", "name,card\n" + "\n".join(f"{it.name},{it.key}" for it in (ann, source))))
    ann.ask("steward", file, "--unlisted", "d")
    ann.up()
    if FAULT:
        assert ann.show("move", "d", "--yes").returncode == 0

    def is_listed(who: Peer) -> bool:
        return any(it["key"] == who.key for it in bureau.ask("audit")["seats"])

    # The roll of a later dossier shows that the office has been told all that it will be.
    ann.ask("new", "later")
    ann.grant(late, dossier="later")
    assert until(lambda: is_listed(late), 60)
    bureau.show("audit")
    if is_listed(source):
        yield "the office lists who is in the unlisted dossier"


tell(story)
