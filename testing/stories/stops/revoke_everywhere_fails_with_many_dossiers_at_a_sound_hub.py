"""Ann administers 41 dossiers at one sound hub, 300 ms away (or 61 at 150 ms). Mal is in one. `revoke --everywhere` signs nothing for eight seconds,
and then exits 1: he "may still be a member" of a dozen others, since "no hub has said". Each rerun does the same.
With CONTROL=1 the hub is near.

Promises: 80, 122.
Right result: it succeeds, since the hub answers every request.
Cause: tideline permissions/dismissal.rs starts one HUB_PATIENCE of 8 s for all dossiers at once, but node mail/client.rs `ask` takes their requests in turn.
Needs: root, unshare, nsenter, ip
"""
from wires import *
from office import *


def story():
    hub, mal, ben, ann = HubMachine().up(), Peer("Mal"), Peer("Ben"), Laptop("Ann")
    for name in ["d"] + [f"matter {nth}" for nth in range(40)]:
        ann.ask("new", name, "--hub", hub.address)
        ann.grant(ben, dossier=name)
        ann.ask("sync", name)
    ann.grant(mal)
    ann.machine.shape(20, 20, 300 if FAULT else 0)
    done = ann.show("revoke", "--everywhere", mal.key, "--yes")
    if done.returncode:
        yield f"it fails for {done.stderr.count('no hub has')} dossiers, though the hub answers"


tell(story)
