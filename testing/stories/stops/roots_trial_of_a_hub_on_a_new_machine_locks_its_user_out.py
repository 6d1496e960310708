"""A hub moves to a new machine. Root puts its backed-up key in a new home, gives both to the hub's user, and runs the hub once to see the address.
The service then cannot read what root has left, and does not start. With CONTROL=1 that trial is the user's own.

Promises: 115 and 31.
Right: root's trial is refused or harmless, and the service comes up at its old address.
Cause: store home.rs `is_anothers` asked who owns `records`, which `Home::open` had just made as root.
"""
from office import *
from hubs import Hub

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
    hub.home.mkdir(mode=0o700)
    (hub.home / "key").write_bytes(key)
    for path in hub.home, hub.home / "key":
        os.chown(path, USER, USER)

    hub.is_root = FAULT
    hub.starts()
    hub.is_root = False
    if not hub.starts() or hub.address != address:
        yield "the service does not come up at its old address"


tell(story)
