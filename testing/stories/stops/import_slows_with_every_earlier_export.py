"""Ann exports a report of 300 kB on each of sixteen days, and types two words in it on each. She then adds one word to the file.
Importing that takes many times as long as after a single export. On b38d5bc3 it takes no longer.

Promises: 67, 41.
Cause: content/documents/provenance.rs compares the whole text with each of 16 exports and 16 imports, and each comparison now
pairs all passages several times over (content/diff), with no trimming of the common start and end.
Right result: a one-word import takes about as long however many exports there have been.
Plays alone: it measures time.
"""
from office import *
from texts import *

MEGABYTES = float(os.environ.get("MEGABYTES", 0.3))


def story():
    (ann,) = team(prose(MEGABYTES))
    ann.up("--manual")
    file = PLACE / "folder" / "story.md"

    def timed_import():
        ann.ask("export", "d", file.parent, "--force")
        file.write_text(file.read_text() + " extra")
        began = time.monotonic()
        ann.ask("import", "d", file.parent)
        return time.monotonic() - began

    first = timed_import()
    for day in range(16):
        ann.type(f"Day {day}. ", at=day * 5000)
        if FAULT:
            ann.ask("export", "d", file.parent, "--force")
    second = timed_import()
    print(f"{first:.2f} s, then {second:.2f} s")
    if second > max(1, 4 * first):
        yield f"one word took {second:.1f} s to import, {second / first:.0f} times as long as before"


tell(story)
