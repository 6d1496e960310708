"""Apart, Ann adds a "not", and Ben changes a name, exports and edits his file. They sync. Ann copies his file over her fresh export and imports it, which deletes her "not".

Nothing is refused, warned of or marked.

Promise: 67 (an import brings only what was changed; CLI: `import` names a file from an older export, and saves nothing).
Right result: the import is refused or quotes her edit, or the word stays.
Cause: tideline content/documents/provenance.rs `undone_edits` reads the history backwards in order of arrival, and stops at the first insertion that the file has.
That is Ben's, which came last, so her concurrent edit is never looked at.
CONTROL=1: Ben makes no edit before he exports.
"""
from office import *
from texts import *


def story():
    ann, ben = team("The tenant may sublet the flat.\nNotice of 14 days must be given.\nThe deposit is held by Smith.\n", "Ben")
    change(ann, "", "not ", after="may ")
    if FAULT:
        change(ben, "Smith", "Jones")
    ben.ask("export", "d", PLACE / "his")
    meet(ann, ben)
    ann.ask("export", "d", PLACE / "hers")
    (PLACE / "hers/story.md").write_text((PLACE / "his/story.md").read_text().replace("14", "28"))
    if not ann.show("import", "d", PLACE / "hers").stderr and (text := unmarked(ann, "may not")):
        yield f'the import deleted Ann\'s "not", with no warning or mark: {text.splitlines()[0]!r}'


tell(story)
