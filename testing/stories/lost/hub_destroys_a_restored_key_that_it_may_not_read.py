"""A hub that runs as a user of its own, as under the documented unit, is set up again and starts once. Root stops it, and puts the backed-up
`key` back with `mv`, `tar` or `cp -a`, so the file is sound but is not that user's. The hub writes the first start's key over it without
a word, and comes up as another. No file in its home has the old key any more.

Promise: 90 and 115. A file that may be sound is never replaced, and a hub keeps its address.
Right: it refuses to start and names the file, or has its old address.
Cause: store key.rs `read_pair` counts a copy that cannot be read as damaged, and `read_or_create` then renames a draft over it.
Needs: root
"""
from office import *
from hubs import *

USER = 65534


class Service(Hub):
    def command(self, *words):
        return ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups", PLACE / "tideline", *super().command(*words)[1:]]


def story():
    shutil.copy(shutil.which(TIDELINE), PLACE / "tideline")
    os.chown(PLACE, USER, USER)
    hub = Service()
    hub.stop()
    address, backup = hub.address, shutil.copy(hub.home / "key", PLACE / "key")
    key = backup.read_bytes()
    shutil.rmtree(hub.home)
    hub.up()
    hub.stop()

    if not FAULT:
        os.chown(backup, USER, USER)
    backup.rename(hub.home / "key")
    try:
        hub.up()
    except json.JSONDecodeError:
        assert FAULT
        if f"{hub.home}/key" not in hub.show("hub", "--listen", hub.listen).stderr:
            yield "its refusal does not name the file"
        os.chown(hub.home / "key", USER, USER)
        hub.up()
    if not any(it.read_bytes() == key for it in hub.home.rglob("key*")):
        yield "the hub replaced the restored key"
    if hub.address != address:
        yield "it came up as another"


tell(story)
