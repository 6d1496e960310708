"""A first `seal` has room for one of the key's two sealed copies, and fails. Every later command then warned that the home "was
sealed, but its key lies in the clear again".

Promise: 31. Filling a disk damages nothing.
Right: however little room there is, a `seal` that fails leaves the home as it was.
Cause: store key.rs `write` gave the first copy its name before the second had room.
Needs: root
"""
from office import *
from disks import fill, peer_on_disk
from upkeep import secret


def story():
    ann = peer_on_disk("Ann", 8)
    ann.ask("new", "d")
    words, filler = secret("passphrase", "four quite unrelated words"), fill(ann)
    for _ in range(20):
        os.truncate(filler, filler.stat().st_size - 4096 if FAULT else 0)
        if ann.show("seal", "--new-passphrase-file", words).returncode == 0:
            return
        if "was sealed" in ann.show("list").stderr:
            yield "a home that was never sealed is said to have been"
            return
    yield "it cannot be sealed though there is room"


tell(story)
