"""Ann imports draft.md, renames its document "Letter to Smith", deletes the file and imports again. Later she writes a memo in a new draft.md. Importing it replaces the whole letter.

It says only "Saved 1 document". No document is called "draft", and the letter is left only in the history.

Promises: 26, 68 (import deletes no document); CHANGELOG: "An import replaces no other document".
Right result: the memo becomes a new document, or the import is refused or names the letter.
Cause: cli commands/folders/import.rs `warn_of_part` sees that the file is gone, but `merge_changes` keeps its basis in the record. tideline
content/documents/folder_plan.rs `fate_of` says nothing of a document that has been renamed.
CONTROL=1: she exports to the folder again before she writes the memo.
"""
from office import *
from texts import *
from clients import *

LETTER, MEMO = "Dear Mr Smith, you owe 400 pounds of rent.\n", "Jones keeps his boat at the pier.\n"


def story():
    [ann], folder = team("start"), PLACE / "work"
    apart(ann)
    ann.ask("export", "d", folder)
    (folder / "draft.md").write_text(LETTER)
    ann.show("import", "d", folder)
    ask(ann, "filing", {"rename": {"document": id_of(ann, "draft"), "name": "Letter to Smith"}})
    (folder / "draft.md").unlink()
    ann.show("import", "d", folder)
    if not FAULT:
        ann.ask("export", "d", folder)
    (folder / "draft.md").write_text(MEMO)
    done = ann.show("import", "d", folder)
    if ann.cat("Letter to Smith") != LETTER and "Smith" not in done.stdout + done.stderr:
        yield f"the letter now reads {ann.cat('Letter to Smith')!r}, and nothing said so"


tell(story)
