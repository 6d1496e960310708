"""Ann's peer sets excluded work aside as it stops, with her editor open. What she types until it is back is not saved.

Promise: 43 (unsaved typing outlives a stopped peer, and is then saved once).
Right result: the restarted peer knows the version that the editor was last given.
"""
from office import *
from texts import *
from clients import *


def reopen(page, version=None):
    page.send({"type": "open", "writer": "ab" * 8, "version": version, "unconfirmed": []})
    return page.hear("opened")


def story():
    ann, dee = team("The port denies it.\n", "Dee")
    dee.put("report", prose(4))
    ann.ask("revoke", "d", dee.key)
    apart(ann)
    if FAULT:
        hear(ann, dee)
    version = reopen(Live(ann, id_of(ann)))["version"]
    ann.stop()
    apart(ann)
    assert ask(ann, "status").get("set_aside") or not FAULT
    if reopen(Live(ann, id_of(ann)), version)["saved"] != 0:
        yield "the peer does not know the version that the editor typed on, so the typing is stranded"


tell(story)
