"""Ann names a version "As filed", and Ben's What changed has nothing. It does tell him when a name is removed.

Promise: 54 (every change, with its author). The API's own description of `others` lists versions.
Right result: he is told that Ann named it.
Cause: tideline editor/unread_events.rs:62 looks for `Setting::Version`, but a naming is now `Setting::ProvenVersion` (tideline-core dossier/naming.rs:26).
Fails with: Ann named a version, and What changed has nothing
Known issue: Compare and What changed
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben = team("The fee is 400 pounds.", "Ben")
    apart(ann, ben)
    mark_read(ben)
    version = name_version(ann, "As filed")
    if not FAULT:
        ask(ann, "versions", {"unname": version})
    hear(ben, ann)
    unread = ask(ben, "unread")
    print(unread)
    if "As filed" not in json.dumps(unread):
        yield "Ann named a version, and What changed has nothing"


tell(story)
