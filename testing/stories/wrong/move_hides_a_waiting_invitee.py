"""Ann sends Cat a link, and then moves the dossier. The preview says nothing of the link. Cat uses it, and is told to wait for Ann's approval.
Ann's `requests d` says "Nobody is waiting to be approved", and her `status d` has no word of it, so Cat waits for ever.

Promises: 30 (what missed a move is listed), 37, 78.
Right result: `move`, `requests` or `status` tells Ann of Cat, or Cat is told that her link is void.
Cause: tideline moving/making.rs leaves open invitations with the old dossier, whose name passes to the new (service.rs `find_by_name`);
permissions/invitations.rs looks only at the dossier that is named.
"""
from office import *
from hubs import *


def story():
    ann, = office([Hub()])
    ann.up()
    link, cat = ann.ask("invite", "d", "--role", "editor", "--name", "Cat")["link"], Peer("Cat")
    told = [ann.show("move", "d", "--yes")] if FAULT else []
    assert all(it.returncode == 0 for it in told)
    joining = subprocess.Popen(cat.command("join", link))
    CLEANUP.append(joining.kill)
    until(lambda: "Cat" in ann.run("requests", "d").stdout or joining.poll() is not None, 12)
    told += [ann.show("requests", "d"), ann.show("status", "d")]
    if joining.poll() is None and not any("Cat" in it.stdout + it.stderr for it in told):
        yield "Cat waits for approval, and Ann is told that nobody is waiting"


tell(story)
