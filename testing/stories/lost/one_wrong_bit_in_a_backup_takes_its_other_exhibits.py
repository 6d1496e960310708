"""One bit of an archived bundle goes bad, in the length of its first exhibit's segment. `bundle read` reports damage, but brings back
none of the three exhibits that follow, though they are intact. A wrong bit in that segment's content costs only its own exhibit.

Promises: 27, 71. CLI.md: "Damage costs only the bad segment".
Right result: the three intact exhibits come back.
Cause: tideline `restore` of bundled exhibits stops at the first segment that it cannot frame, though the history gives every file's hash and size.
"""
from office import *
from disks import offline_founder
from upkeep import nightly

HEAD_BYTES, LENGTH_AT, CONTENT_AT = 59, 44, 1000


def story():
    ann, archivist = offline_founder("Ann"), Peer("Archivist")
    for name in "abcd":
        (PLACE / name).write_text(name * 20_000)
        ann.ask("attach", "d", PLACE / name)
    file, has_succeeded, _ = nightly(ann)
    assert has_succeeded
    image = bytearray(file.read_bytes())
    first_segment = HEAD_BYTES + int.from_bytes(image[HEAD_BYTES - 8 : HEAD_BYTES], "little")
    image[first_segment + (LENGTH_AT if FAULT else CONTENT_AT)] ^= 1
    file.write_bytes(image)

    archivist.show("bundle", "read", file)
    back = archivist.show("exhibits", "d").stdout.count("held only by you")
    if back < 3:
        yield f"only {back} of 4 exhibits came back"


tell(story)
