"""One bit of Ann's deed rots before its first backup. That attempt failed, but the next, ten minutes later, was called complete without the deed.

Promise: the manual. The backup holds every exhibit that the laptop does, or fails.
Right: each attempt fails and names the deed, until that is mended.
"""
from office import *
from disks import offline_founder
from moves import attach, fetch, flip
from upkeep import begin_backups, nightly, restored_laptop


def story():
    ann = offline_founder("Ann")
    deed, (bundle, _, _) = attach(ann), nightly(ann)
    if FAULT:
        flip(ann, 600_000)
    begin_backups(ann)
    again = ann.show("backup", "now")
    if FAULT and (again.returncode == 0 or "deed" not in again.stderr):
        yield "the second attempt does not say that it lacks the deed"

    ann.ask("bundle", "read", bundle)
    ann.ask("backup", "now")
    if fetch(restored_laptop()) != deed:
        yield "the mended deed is not backed up"


tell(story)
