"""A new file of a plain folder silently replaces the whole text of a document that has another name.

Ann imports "lease.md.md", as an editor that adds the ending saves it, and "2024\\fees.md", as an archive from Windows unpacks. Later she imports
another folder, with "lease.md" and "2024_fees.md". No document is called "lease" or "2024_fees", yet none is made: the first two are overwritten.
Only the history has their texts. Had the four files come in one folder, they would have been four documents.

Promises: 26, 68 (and CLI: "each file replaces the text of the document with its name").
Right result: the first two texts are still there.
Cause: cli commands/folders/import.rs:88-92 match a file to the name that `export` would give a document, though the folder is no export.
Fails with: Notes on another lease.\n
"""
from office import *

FIRST = {"lease.md" if FAULT else "old lease": "The rent is 500.\n", "2024\\fees" if FAULT else "2024-fees": "Fees were 90.\n"}
SECOND = {"lease": "Notes on another lease.\n", "2024_fees": "Another list.\n"}


def story():
    ann = Peer("ann")
    ann.ask("new", "d")
    for number, files in enumerate([FIRST, SECOND]):
        folder = PLACE / f"folder {number}"
        folder.mkdir()
        for name, text in files.items():
            (folder / f"{name}.md").write_text(text)
        ann.show("import", "d", folder)
        assert number or all(ann.cat(name) == text for name, text in FIRST.items())
    for name, text in FIRST.items():
        if ann.cat(name) != text:
            yield f"{name!r} now reads {ann.cat(name)!r}"


tell(story)
