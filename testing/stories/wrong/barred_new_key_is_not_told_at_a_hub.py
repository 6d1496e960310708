"""A barred new key that syncs by a hub is never told.

Dee's laptop is stolen. Ann removes its key while Ben replaces it, so the new key is barred. Dee's new laptop gets no new text from the hub, but each
`sync` says that it has collected what was waiting, and `status` has no warning. Before that bar, she got the text.
With CONTROL=1 Ann removes nothing.

Promises: 18 (a removed peer is told or warned), 21.
Right result: she gets the text, or is warned.
Cause: tideline-mailbox posting.rs, the barred are left only what an outsider is owed, which does not show a new key the removal of its old one.
"""
from office import *
from hubs import *


def story():
    ann, ben, dee = office([Hub()], "Ben", "Dee")
    laptop = Peer("DeesNewLaptop")
    ann.grant(ben, "admin")
    visit(ann, ben)
    ticket = ben.ask("replace-key", "d", dee.key, laptop.key)["ticket"]
    visit(ben)
    laptop.ask("join", ticket)
    if FAULT:
        ann.ask("revoke", "d", dee.key)
    ann.type("NEWS ")
    visit(ann, laptop, ben, laptop, ann, ben)
    usual = ben.ask("sync", "d")["caveat"]
    done = laptop.show("--json", "sync", "d")
    laptop.show("status", "d")
    status = laptop.ask("status", "d")
    is_warned = done.returncode or json.loads(done.stdout)["caveat"] != usual or status.get("alerts") or status.get("caveats")
    if "NEWS" not in laptop.cat() and not is_warned:
        yield "Dee is cut off, and is told nothing"


tell(story)
