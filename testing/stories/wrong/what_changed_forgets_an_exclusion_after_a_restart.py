"""After a restart, *What changed* no longer lists a document whose figure an exclusion has changed, if the excluded work was set aside.

Ben has read "We offer 900 pounds". Dee, who wrote 900 and a large archive, is removed, so it reads 400 again. The page lists that until Ben's peer
restarts. Then it lists no document, though he has marked nothing as read.

Promise: 54 (*What changed* shows every change; reading is marked only by you).
Right result: the story is listed until Ben marks it as read, as when the archive is small.
Cause: tideline-api editor/bookmarks.rs:40-43 drops a tip that is not in the loaded graph, so what he had read is taken to be the text without her work.
Fails with: the offer went from 900 to 400 since Ben read it, and after a restart
"""
from contextlib import suppress
from office import *
from texts import *
from clauses import restart


def changed(peer):
    return [it["name"] for it in api(peer, "d/unread")["documents"]]


def story():
    ann, ben, dee = team("The claim is denied. We offer 400 pounds.", "Ben", "Dee")
    change(dee, "400", "900")
    dee.put("archive", prose(8 if FAULT else 0.01))
    hear(ben, dee)
    ben.up("--manual")
    with suppress(json.JSONDecodeError):  # The answer is empty.
        api(ben, "d/unread", {"version": api(ben, "d/unread")["version"]})
    assert "900" in ben.cat() and not changed(ben)
    ann.ask("revoke", "d", dee.key)
    hear(ben, ann)
    assert "400" in ben.cat() and "story" in changed(ben)
    restart(ben)
    print("set aside:", ben.ask("status", "d")["set_aside"], "changed:", changed(ben))
    if "story" not in changed(ben):
        yield "the offer went from 900 to 400 since Ben read it, and after a restart no document is listed as changed"


tell(story)
