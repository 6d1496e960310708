"""A laptop that holds all of someone's excluded work says that it has only a part, after a visit to the hub.

Ann takes all of Dee's report of 4 MB, and removes her as of its start, so it is set aside. Dee also leaves it at the hub. Once Ann has visited that, `status`
says that only part of Dee's work is here, and that Dee must hand over the rest in a bundle.
With CONTROL=1 the report has 2 MB, and is not set aside.

Promises: 19 (excluded work is kept), 66.
Right result: no such alert.
Cause: sync replica.rs, `take` reports work as left behind whenever a pack is declined for the allowance, even if all of it is set aside here.

"""
from office import *
from disks import meet
from hubs import Hub, office, visit


def story():
    ann, _, dee = office([Hub()], "Ben", "Dee")
    dee.put("report", prose(4 if FAULT else 2))
    assert meet(ann, dee).returncode == 0
    first = next(op for op in map(json.loads, ann.run("--json", "log", "d").stdout.splitlines()) if op["by"] == dee.key)
    ann.ask("revoke", "d", dee.key, "--since", first["id"])
    visit(dee, ann)
    assert ann.ask("status", "d")["operations"] == dee.ask("status", "d")["operations"] + 1
    if "Only part of the excluded work" in ann.show("status", "d").stdout:
        yield "Ann is told that she has only part of Dee's work, and has all of it"


tell(story)
