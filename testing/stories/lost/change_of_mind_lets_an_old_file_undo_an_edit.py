"""Ann keeps an exported file open. Ben adds a "not". She imports a change, takes it back, imports again, and exports afresh. Her next save is of the text that she has open, and importing it deletes Ben's "not".

Nothing is refused, warned of or marked, though this home made the export that the file is from.

Promise: 67 (colleagues' edits stay; CLI: `import` names a file from an older export, and saves nothing).
Right result: the import is refused, or Ben's word stays.
Cause: tideline content/documents/provenance.rs:204-212 puts no suspicion on any text that the user once went on to edit. It goes by the text, so after a change
and its reversal that covers the last import too. The fallback looks only at the document's latest edits, which are her own.
CONTROL=1: her second change is to 21 days, and not back to 14.
"""
from office import *
from texts import *

LEASE = "The rent is {} pounds a month.\nThe tenant may sublet the flat.\nNotice of {} days must be given.\n"


def story():
    ann, ben = team(LEASE.format(400, 14), "Ben")
    folder, days = PLACE / "work", 14 if FAULT else 21

    def save(*figures):
        (folder / "story.md").write_text(LEASE.format(*figures))
        return ann.show("import", "d", folder)

    ann.ask("export", "d", folder)
    change(ben, "", "not ", after="may ")
    hear(ann, ben)
    assert save(400, 28).returncode == save(400, days).returncode == 0
    ann.ask("export", "d", folder, "--force")
    assert "may not" in ann.cat()
    if not save(900, days).stderr and (text := unmarked(ann, "may not")):
        yield f'the import deleted Ben\'s "not", with no warning or mark: {text.splitlines()[1]!r}'


tell(story)
