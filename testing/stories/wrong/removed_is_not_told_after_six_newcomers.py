"""Once an admin has let six people into a full-sized dossier, for a day her removals are not left at the hub for their subjects.

The dossier takes 22 MB at the hub, as one of two million keystrokes does. Ann grants six newcomers a role, one by one, and then removes Dee.
Ann's `sync` says that all is left. Dee's says that she has collected what was waiting and left her work; her `status` calls her an editor,
with no warning, and says that all that counts is left for her colleagues. She writes on, and none of it counts. The control has one newcomer.

Promises: 18 (a removed peer learns that it was removed, or is warned), 22.
Right result: Dee's next visit tells her that she is removed.
Cause: tideline-mailbox posting.rs:159-162. Word to the removed, of a few hundred bytes, is rationed as a repair, and so stops at half the poster's
quota, with no shortfall noted. Each newcomer is left a whole copy of their own, and those may use seven eighths of it (:163-170).
Fails with: after four visits Dee is told that she is an editor, and reads
Known issue: Removals at a hub
"""
from office import *
from hubs import *

NEWCOMERS = 6 if FAULT else 1


def story():
    ann, dee = office([Hub()], "Dee")
    ann.put("archive", noise(30))
    visit(ann, dee)
    for nth in range(NEWCOMERS):
        ann.grant(Peer(f"Newcomer{nth}"))
        ann.ask("sync", "d")
    visit(dee, ann)
    ann.ask("revoke", "d", dee.key)
    ann.show("sync", "d")
    for _ in range(2):
        visit(dee)
        dee.run("edit", "d", "story", "--at", 0, "--insert", "A day's work. ")
        dee.show("sync", "d")
        visit(ann)
    dee.show("status", "d")
    status = dee.ask("status", "d")
    if status["standing"] == "editor" and not status.get("alerts"):
        yield f"after four visits Dee is told that she is an editor, and reads {dee.cat()!r}, while Ann reads {ann.cat()!r}"


tell(story)
