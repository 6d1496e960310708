"""Ann's home is under the keychain, and her peer is the service of OPERATING.md. It starts two seconds before the keychain does, as it can at login.
It exits at once, so systemd's five restarts in ten seconds are used up, and nothing syncs that day. Under a passphrase it would wait.

Promise: 100, 101 and 98. `up` with no terminal waits on a sealed home; the keychain unlocks it; the unit works as printed.
Right: the peer runs once the keychain is there.
Cause: cli commands/up.rs:43 and home.rs:81-83 return the keychain's first failure, which the library remembers (tideline keychain.rs:69).
Needs: dbus, gnome-keyring
Fails with: twenty seconds after the keychain started, no peer is running
"""
import threading
from office import *
from upkeep import *


def story():
    bus = Bus()
    bus.start_keychain()
    ann = Peer("Ann")
    ann.ask("new", "d")
    ann.ask("seal", "--keychain")
    if FAULT:
        bus.stop_keychain()

    def as_systemd_does():
        words = "up --no-open --listen 127.0.0.1:0 --api 127.0.0.1:0 --no-discovery".split()
        for _ in range(5):
            ann.process = subprocess.Popen(ann.command(*words), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
            if ann.process.wait() <= 0:
                return
            time.sleep(0.1)

    threading.Thread(target=as_systemd_does, daemon=True).start()
    time.sleep(2)
    if FAULT:
        bus.start_keychain()
    assert ann.run("list").returncode == 0, "the keychain does not open the home"

    if not until(lambda: "peer is not running" not in ann.run("status", "d").stdout, 20):
        yield "twenty seconds after the keychain started, no peer is running"


tell(story)
