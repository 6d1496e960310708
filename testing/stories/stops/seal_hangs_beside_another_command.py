"""With no peer running, Ann runs `seal`, and a script of hers runs `cat` while the passphrase is being stretched. Both hang for two minutes, and then
`cat` fails with "in use". The first commands on a new home hang in the same way when they start together, as a service's `up` and `tideline id` may.

Promise: 108, 31. Any number of commands run at once, and no request hangs.
Right: both finish within seconds.
Cause: one flock on the home's folder serves two ends. Whoever waits for the home holds it shared (cli home.rs `claim_next_turn`), and whoever has the
home blocks on it to write the key (store key.rs `take_turn`, from `keep`, `unseal` and `read_or_create`). Each waits for the other.
"""
from office import *
from upkeep import secret


def start(peer, *words):
    process = subprocess.Popen(peer.command(*words), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    CLEANUP.append(process.kill)
    return process


def story():
    ann, passphrase = Peer("Ann"), secret("passphrase", "four quite unrelated words")
    ann.ask("new", "d")
    ann.type("start")
    seal = start(ann, "seal", "--new-passphrase-file", passphrase)
    # This record is written just before the passphrase is stretched, which takes most of a second.
    while seal.poll() is None and not (FAULT and (ann.home / "records" / "key-check.record").exists()):
        time.sleep(0.005)
    cat = start(ann, "--passphrase-file", passphrase, "cat", "d", "story")
    if not until(lambda: None not in (seal.poll(), cat.poll()), 25):
        yield "`seal` and `cat` on one home are both still waiting after 25 s"
    else:
        assert seal.returncode == 0
        if cat.returncode:
            yield "`cat`, given the passphrase, failed because `seal` ran beside it"


tell(story)
