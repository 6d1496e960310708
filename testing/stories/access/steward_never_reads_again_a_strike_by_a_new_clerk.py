"""The cooperative appoints a new clerk, Cy, and the office loads the new file. Cy and Bo strike Dee. Ann, a steward, hears of that
before she loads the new file herself, and so drops Cy's signature. She never reads it again, whoever restarts or signs again.
She has no alert, and Dee stays a member and reads on. The report says `unheard` for good.

Promises: "A steward who is online removes every struck key". RULE.md: struck "by two clerks whom she has chosen to heed".
Right result: Ann removes Dee once she has loaded the file, as she does if she loads it first.
"""
from collections.abc import Iterator

from office import *
from acts import board, role
from upkeep import secret


def story() -> Iterator[str]:
    ann, ben, dee = board("Ann", editors="Ben Dee")
    al, bo, cy, bureau = map(Peer, ("Al", "Bo", "Cy", "Office"))
    bureau.up()
    address = bureau.ask("id")["peer"]
    staff = secret("staff.csv", "name,card,team\n" + "\n".join(f"{it.name},{it.key},courts" for it in (ann, ben, dee)))
    old, new = (
        secret(name, json.dumps({"clerks": [it.key for it in clerks], "offices": [address]}))
        for name, clerks in (("old.json", (al, bo)), ("new.json", (al, bo, cy)))
    )
    bureau.ask("office", new, staff)
    ann.ask("steward", old if FAULT else new)
    ann.up()
    ben.up()
    ben.ask("sync", "d", "--with", ann.address)

    for clerk in bo, cy:
        clerk.ask("steward", new, "--off")
        clerk.ask("offboard", dee.key)
    until(lambda: bo.ask("offboard", dee.key, "--report")["stewards_heard"] == 1, 60)

    ann.ask("steward", new)
    ann.stop()
    ann.up()
    ben.ask("sync", "d", "--with", ann.address)
    for clerk in bo, cy:
        assert clerk.ask("offboard", dee.key)["is_struck"]
    until(lambda: role(ann, dee) is None, 30)
    ann.type("The source is Kim. ")
    dee.run("sync", "d", "--with", ann.address)
    ann.show("status", "d")
    bo.show("offboard", dee.key, "--report")
    if role(ann, dee) or "Kim" in dee.cat():
        yield f"the steward heeds both clerks, and leaves the leaver in, who reads {dee.cat()!r}"


tell(story)
