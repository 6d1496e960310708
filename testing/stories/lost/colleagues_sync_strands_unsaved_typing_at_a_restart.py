"""After a colleague has fetched set-aside work, what Ann types while her peer restarts is not saved, though nothing in her document changed.

Ann has set aside 4 MB of a removed editor's. Ben, who lacks it, syncs with her. She opens her story, her peer is stopped, she types, and it
starts again. The peer no longer knows the editor's version (`saved: null`), on which web/src/text/writer.ts `resume` takes her typing out of
the text and lists it as unsaved. b38d5bc3 resumes. In the control Ben does not sync.

Promise: 43 (unsaved typing outlives a stopped peer, and is then saved once).
Right result: the peer knows the version, and says that none of the typing is saved yet, so that the editor sends it again.
Cause: since 095e91b9 any member's sync brings the work back (tideline-sync set_aside/sharing.rs `compare_set_aside`), at the end of the graph.
tideline editor/protocol.rs `Moment::now` then names an excluded operation as `last`, and `Moment::locate` cannot find it once it is aside again.
"""
from office import *
from texts import *
from clients import *


class Window(Live):
    """An editor that says, on connecting, what it showed and what it has not had confirmed."""

    def __init__(self, peer, **opening):
        self.opening = {"writer": "ab" * 8, **opening}
        super().__init__(peer, id_of(peer))

    def send(self, message):
        super().send({**message, **self.opening})

    def hear(self, *kinds):
        self.opened = super().hear(*kinds)
        return self.opened


def story():
    ann, ben, dee = team("The port denies it.\n", "Ben", "Dee")
    dee.put("report", prose(4))
    ann.ask("revoke", "d", dee.key)
    hear(ben, ann)
    hear(ann, dee)
    ann.type("Weeks later. ")
    apart(ann)
    assert ask(ann, "status")["set_aside"]
    if FAULT:
        ben.ask("sync", "d", "--with", ann.address)
    before = Window(ann).opened
    ann.stop()
    apart(ann)
    after = Window(ann, version=before["version"], unconfirmed=[[dict(at=0, delete=0, insert="Typed. ")]]).opened
    print(before, after, sep="\n")
    assert before["text"] == after["text"]
    if after["saved"] != 0:
        yield "the peer does not know the version that the editor typed on, so the typing is stranded"


tell(story)
