"""Ann moves a dossier from which nobody was ever removed. The old log later becomes unreadable on her laptop. Her work in the new dossier then
reaches no colleague, and no bundle of it can be written. With CONTROL=1 the old log stays readable.

Promises: 8, 27, 90 (other dossiers go on).
Right result: the new dossier syncs, and can be backed up.
Cause: only the old log says whether a removal missed the move (journal/bugs/unreadable_old_dossier_lifts_the_bars.md).
"""
from office import *
from clauses import reads_new_text
from disks import log_of
from moves import carry, offline_office


def story():
    old, ann, ben = offline_office(Ben="editor")
    log = log_of(ann, old)
    new = ann.ask("move", old)["dossier"]
    assert carry(ann, ben, new)
    if FAULT:
        log.unlink()
        log.mkdir()
    if not reads_new_text(ann, ben, new):
        yield "Ann's work in the new dossier does not reach Ben"
    if ann.show("bundle", "write", new, PLACE / "nightly.bundle").returncode:
        yield "she cannot back it up"


tell(story)
