"""The reader awaits a report that a broken sync showed it, so its backup rightly fails `verify`. Its disk dies, and that backup is read into
a home with its key. `bundle read` and `status` say nothing of the lack, and the next backup passes as "the whole history", with no report.

Promise: 27 and 76, and the manual: the waiting "ends when the work comes or that person is removed", or with `accept-loss`.
Right: backups fail until the report has come or is given up, as they do on the first disk.
Cause: tideline history/bundle.rs, `Extent::is_complete`, is true of `Behind`, and history/transfer.rs, `read_bundle`, keeps nothing of the extent.
"""
from office import *
from disks import *
from upkeep import *


def story():
    ann, shelf, mal = offline_founder("Ann"), Peer("Shelf"), Peer("Mal")
    admit(ann, shelf, mal, role="reader")
    remove_by_notice(ann, mal, shelf)
    file, has_succeeded, _ = nightly(shelf, "monday.bundle")
    assert not has_succeeded
    if FAULT:
        for folder in "dossiers", "records":
            shutil.rmtree(shelf.home / folder)
    assert shelf.show("bundle", "read", file).returncode == 0

    _, has_succeeded, _ = nightly(shelf, "tuesday.bundle")
    if has_succeeded and not shelf.cat("archive"):
        yield "the next backup passes for whole without the report"
    carry(ann, shelf)
    if not nightly(shelf, "wednesday.bundle")[1]:
        yield "backups still fail once the report has come"


tell(story)
