"""Ben adds "not" to a clause, and Ann later moves that clause up. She then changes a figure in the plain folder from which she first imported the lease, and imports it. Ben's "not" is deleted, without --replace or a warning.

Promises: 67, 26; CLI and CHANGELOG: an import with no .tideline-version saves nothing if it would undo a colleague's edit.
Right result: it is refused, and quotes Ben's word.
Cause: tideline content/documents/undone.rs `undone_by`. A move types Ben's word again in Ann's name. The check for such `retyped` words compares whole removed
sentences with his insertion, so it misses a word within one.
CONTROL=1: she does not move the clause.
"""
from office import *
from texts import *
from clients import *
from drafting import *

LEASE = "The rent is 400 pounds a month.\nThe tenant may sublet the flat.\nNotice of {} days must be given.\nSigned.\n"


def story():
    ann, ben = team(LEASE.format(14), "Ben")
    apart(ann)
    change(ben, "", "not ", after="may ")
    hear(ann, ben)
    if FAULT:
        move_up(ann, "story", "The tenant")
    (PLACE / "notes").mkdir()
    (PLACE / "notes/story.md").write_text(LEASE.format(28))
    if not ann.show("import", "d", PLACE / "notes").stderr and (text := unmarked(ann, "may not")):
        yield f'the import deleted Ben\'s "not", with no warning or mark: {text!r}'


tell(story)
