"""`revoke --everywhere` waits for the hub of a dossier that the user does not administer.

Ben administers one dossier, and is an editor of another, whose hub is down. He removes Mal everywhere. Nothing is signed for eight seconds, and the
command then says nothing of that hub or dossier. Before it looked for promotions at hubs, it took a tenth of a second.
With CONTROL=1 the hub is up.

Promises: 108 (commands go online only when they must), 114.
Right result: the removal that needs no hub is signed at once, or the wait's failure is reported.
Cause: tideline permissions/dismissal.rs, every removal waits for `catch_up` of every dossier, and `require_all_news` drops a failed visit where the user is no admin.
"""
from office import *
from hubs import *


def story():
    hub, mal = Hub(), Peer("Mal")
    _, ben = office([hub], "Ben")
    ben.ask("new", "other")
    ben.grant(mal, dossier="other")
    dossier = ben.ask("status", "d")["dossier"]
    if FAULT:
        hub.stop()
    began = time.monotonic()
    done = ben.show("revoke", "--everywhere", mal.key, "--yes")
    took_s = time.monotonic() - began
    assert mal.key not in ben.ask("members", "other")["members"]
    if took_s > 7 and dossier[:8] not in done.stdout + done.stderr:
        yield f"the removal waited for a hub for {took_s:.0f} s, and nothing was said of it"


tell(story)
