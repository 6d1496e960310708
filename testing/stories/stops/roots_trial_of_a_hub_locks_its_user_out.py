"""A hub runs as a user of its own. Root copies its backed-up key over that of a first start, and runs the hub once to see the address.
The service then cannot read the files that root has left, and does not start.

Promise: 115 and 31.
Right: root's trial is refused or harmless, and the service comes up at its old address.
Cause: `hub` takes no lock, and only the lock asked whose the home is.
"""
from office import *
from hubs import *

USER = 65534


class Service(Hub):
    is_root = False

    def command(self, *words):
        user = [] if self.is_root else ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups"]
        return [*user, PLACE / "tideline", *super().command(*words)[1:]]

    def starts(self):
        try:
            self.up()
        except json.JSONDecodeError:
            return False
        self.stop()
        return True


def story():
    shutil.copy(shutil.which(TIDELINE), PLACE / "tideline")
    os.chown(PLACE, USER, USER)
    hub = Service()
    hub.stop()
    address, key = hub.address, (hub.home / "key").read_bytes()
    shutil.rmtree(hub.home)
    assert hub.starts()
    (hub.home / "key").write_bytes(key)

    hub.is_root = FAULT
    hub.starts()
    hub.is_root = False
    if not hub.starts() or hub.address != address:
        yield "the service does not come up at its old address"


tell(story)
