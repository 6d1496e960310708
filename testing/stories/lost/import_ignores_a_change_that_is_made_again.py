"""Ann adds "not" in her file and imports it. Ben deletes it, so she does too, and imports. When she later writes it again, import says "needed no change", and the word is never saved.

There is one export, one folder and no copy. The command succeeds, with no warning or mark, however often it is run.

Promises: 67 (an import brings what you changed, however often), 26.
Right result: the rent is 900, or the import is refused.
Cause: her second import signs nothing, so the folder's version stays as it was. tideline content/documents/provenance.rs `trace` (`is_passed`) then takes the
folder's own first import for a later text, from which the file has no changes.
CONTROL=1: she writes "never" the second time.
"""
from office import *
from texts import *

LEASE = "The tenant may {}sublet the flat.\nNotice is in writing.\n"


def story():
    ann, ben = team(LEASE.format(""), "Ben")
    folder = PLACE / "work"
    ann.ask("export", "d", folder)

    def save(word):
        (folder / "story.md").write_text(LEASE.format(word))
        return ann.show("import", "d", folder).returncode == 0

    assert save("not ")
    hear(ben, ann)
    change(ben, "not ", "")
    hear(ann, ben)
    assert save("")
    word = "not " if FAULT else "never "
    if save(word) and (text := unmarked(ann, LEASE.format(word))):
        yield f"the import succeeded, but her file says 'may {word}sublet' and the document {text.splitlines()[0]!r}"


tell(story)
