"""The launcher's peer waits in the browser for a passphrase that Ann has forgotten. The page says to stop Tideline and run `recover`, but a launched peer has no
terminal or button to stop it by. `recover` succeeds beside it, and leaves the home with no passphrase. The peer goes on waiting and syncs nothing.
The launcher leads to the same page, where every answer is now refused with word that both copies of her key are damaged.

Promise: 93 and 97. `recover` gets past a forgotten passphrase, and the launcher starts the peer if need be.
Right: once `recover` has succeeded, the peer starts by itself, or at the latest when the launcher is run again.
Cause: cli commands/up.rs:59-62 gives up the home's lock and waits only for a guess that succeeds (api unlocking.rs:38), and none can once
store key.rs:84-93 has shredded the sealed copies. commands/launch.rs:41-44 defers to that peer.
Fails with: twenty seconds after `recover` and a second launch, the peer still
"""
from office import *
from upkeep import *


def story():
    ann, passphrase = Peer("Ann"), secret("passphrase", "four quite unrelated words")
    ann.ask("new", "d")
    phrase = secret("phrase", ann.ask("seal", "--new-passphrase-file", passphrase)["phrase"])
    desktop = PLACE / "desktop"
    desktop.mkdir()
    (desktop / "xdg-open").symlink_to(shutil.which("true"))
    os.environ["PATH"] = f"{desktop}:{os.environ['PATH']}"
    log = PLACE / "log"

    def launch():
        words = "launch --listen 127.0.0.1:0 --api 127.0.0.1:0 --no-discovery".split()
        CLEANUP.append(subprocess.Popen(ann.command(*words), stdin=subprocess.DEVNULL, stdout=open(log, "a"), stderr=subprocess.STDOUT).kill)

    if FAULT:
        launch()
        assert until(lambda: "give its passphrase" in log.read_text())
    assert ann.show("recover", "--phrase-file", phrase).returncode == 0
    launch()

    if not until(lambda: "peer is not running" not in ann.run("status", "d").stdout, 20):
        print(log.read_text())
        yield "twenty seconds after `recover` and a second launch, the peer still waits for a passphrase that the home does not have"


tell(story)
