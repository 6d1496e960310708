"""On a sound but thin line, `sync` fails after exactly two minutes of leaving work at a hub, because the laptop closes the dossier as idle.

With CONTROL=1 the line is quicker, and the same work is left in time.

Promise: 23, 31. Right result: `sync` goes on for as long as it makes progress, and Ben collects the whole report.
Cause: node dossier/worker.rs `run` counts only the user's jobs and new operations as use, and mail/visiting.rs `on_thread` is neither.
`visit_hubs` holds nothing that keeps the dossier open, as `sync --with` does.
Needs: root, unshare, nsenter, ip, nft; a little over two minutes
"""
from wires import *
from office import *
from hubs import noise


def story():
    hub = HubMachine().up()
    ann, ben = map(Laptop, ["Ann", "Ben"])
    share(ann, ben, hubs=[hub])
    ann.put("report", noise(12))
    ann.machine.shape(8, 0.5 if FAULT else 8, 100)
    began = time.monotonic()
    done = ann.show("sync", "d", timeout=400)
    took = time.monotonic() - began
    ben.ask("sync", "d")
    if done.returncode or ben.cat("report") != noise(12):
        yield f"with no fault on the line, `sync` gave up after {took:.0f} s, and Ben got {len(ben.cat('report'))} of {len(noise(12))} characters"


tell(story)
