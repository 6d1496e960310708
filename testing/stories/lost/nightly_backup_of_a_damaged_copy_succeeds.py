"""One early block goes bad on the always-on reader. The nightly `bundle write && verify` of OPERATING.md exits 0, and its file has
one of the nine documents. A script that then prunes older backups destroys the only whole ones.

Promise: 27 and 88. A bundle is the whole history, and damage makes `verify` fail. One missing exhibit already fails a backup (75).
Right: the backup brings back all the text, or one of its two commands fails. The file may be kept, as it is when an exhibit is missing.
Cause: cli commands/bundles.rs:74-78 fails only for exhibits, whatever the extent is; commands/verify.rs:52-61 passes an extent of `damaged`.
Fails with: the nightly backup exits 0, and brings back
"""
from office import *
from disks import *
from upkeep import *


def story():
    ann, shelf = offline_founder("Ann"), Peer("Shelf")
    admit(ann, shelf, role="reader")
    ann.put("chapter0", "An early note.\n")
    early = written_by(shelf, lambda: carry(ann, shelf))
    for number in range(1, 8):
        ann.put(f"chapter{number}", prose(0.01))
        carry(ann, shelf)
    if FAULT:
        spoil(shelf, early)

    file, has_succeeded, _ = nightly(shelf)
    archivist = Peer("Archivist")
    archivist.run("bundle", "read", file)
    names = ["story"] + [f"chapter{number}" for number in range(8)]
    whole = [name for name in names if archivist.cat(name) == ann.cat(name)]
    assert FAULT or has_succeeded
    if has_succeeded and whole != names:
        yield f"the nightly backup exits 0, and brings back {len(whole)} of {len(names)} documents"


tell(story)
