"""Attaching a case's 4,000 small scans takes time that grows as their square: each costs several times as much at the end as at the start.

Nothing is lost, and one attachment still takes only hundredths of a second. Processor time is judged, so load matters little.
The control puts all but the measured ones into another dossier.

Promises: none names this. It is time that grows faster than the input.
Right result: attaching a file costs about the same, however many the dossier has.

Played by: `testing/stories/run stops/each_exhibit_makes_the_next_slower_to_attach`, since it measures time.
"""
from office import *
from sizes import call

EXHIBITS, MEASURED, MOST_GROWTH = 4000, 300, 3


def attach(peer, numbers, dossier="d"):
    """The milliseconds of processor time that each took."""
    used = lambda: sum(map(int, open(f"/proc/{peer.process.pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")
    before = used()
    for nth in numbers:
        call(peer, f"dossiers/{dossier}/attach?name=scan{nth}.txt", f"exhibit {nth}".encode())
    return round(1000 * (used() - before) / len(numbers), 1)


def story():
    ann = founder("Ann")
    ann.ask("new", "other")
    first = attach(ann, range(MEASURED))
    attach(ann, range(MEASURED, EXHIBITS - MEASURED), "d" if FAULT else "other")
    last = attach(ann, range(EXHIBITS - MEASURED, EXHIBITS))
    print(f"the first cost {first} ms each, and the last {last} ms")
    if last > MOST_GROWTH * first:
        yield f"the last of {EXHIBITS} exhibits cost {last} ms each to attach, and the first {first} ms"


tell(story)
