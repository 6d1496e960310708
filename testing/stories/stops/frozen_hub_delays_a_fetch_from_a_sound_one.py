"""A dossier has two hubs, and both hold Ann's file. One of them is frozen. With Ann away, Ben's `fetch` takes over
ten seconds, though the other hub would have given him the file at once.

Promises: LOCKERS.md, "A fetch goes first to a connected colleague who is known to hold the file, and otherwise to the hubs".
Right result: he has the file as soon as the frozen hub has had its four seconds.
Cause: tideline-node `Peer::fetch_exhibit` gives hubs `LOCKER_HEAD_START`, of which the gate takes all. They are then not asked again until every colleague has been dialled in vain.

Fails with: a file that was waiting at a sound hub took
Known issue: A frozen hub and exhibits
Played by: `testing/stories/run stops/frozen_hub_delays_a_fetch_from_a_sound_one`, since it measures time.
"""
import signal
from collections.abc import Iterator

from office import *
from hubs import Hub, office, visit
from sizes import timed

LIMIT_S = 10


def story() -> Iterator[str]:
    sound, frozen = Hub("sound"), Hub("frozen")
    ann, ben = office([sound, frozen], "Ben")
    deed, fetched = PLACE / "deed.txt", PLACE / "fetched.txt"
    deed.write_text(prose(0.01))
    ann.ask("attach", "d", deed)
    visit(ann, ben)
    if FAULT:
        frozen.process.send_signal(signal.SIGSTOP)
    took, _ = timed(ben.show, "fetch", "d", deed.name, fetched)
    assert fetched.read_text() == deed.read_text()
    print(f"it took {took} s")
    if took > LIMIT_S:
        yield f"a file that was waiting at a sound hub took {took} s"


tell(story)
