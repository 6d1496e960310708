"""After a crash, `sync ID --with KEY` with a colleague behind another router fails, and advises listing a hub, though one is listed and she is at it.
It takes the dossier's id, as programs give it. A running peer that has only just started fails likewise, after eight seconds.

Promises: 40 (laptops find each other through routers) and 31. The right result: the sync goes through the hub, as it does after a clean stop.
Cause: a dossier that was not closed properly must be loaded to say which hubs it has. tideline network.rs:258-259 waits for that, but :357-362
does not, and node network/request.rs:96-97 dials while it loads. net endpoint.rs:282 then tries only direct addresses, for the whole of that dial.
Needs: root, unshare, nsenter, ip, nft
Fails with: the first `sync` after a crash did not reach Ann, who was at the hub
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben = Laptop("Ann"), Laptop("Ben")
    share(ann, ben, hubs=[hub])
    for one, other in (ann, ben), (ben, ann):
        one.machine.drop(f"ip saddr {other.machine.ip}")
    dossier = ben.ask("status", "d")["dossier"]
    ann.up("--manual")
    ben.put("report", prose(3))
    ben.up("--manual")
    ben.type("Last words. ")
    ben.kill() if FAULT else ben.stop()

    done = ben.show("sync", dossier, "--with", ann.key)
    if done.returncode or "Last words" not in ann.cat():
        assert ben.show("sync", dossier, "--with", ann.key).returncode == 0, "Ann cannot be reached at all"
        yield "the first `sync` after a crash did not reach Ann, who was at the hub"


tell(story)
