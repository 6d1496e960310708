"""`import` saves nothing of a folder in which one file's name has a tab, or a letter in the old Windows encoding, as an unpacked archive leaves it.

For the tab it says only "that cannot be a name", and names no file. For the letter it says to convert the file with iconv, which cannot help, since its text is sound.

Promises: 26 (all of a folder's .md files come in), 106 (an error gives its cause).
Right result: both files of each folder become documents, under names that are mended as need be (109).
Cause: cli commands/folders/import.rs:169-170 report a name as bad contents, and tideline lookup.rs:132 refuses the whole request without quoting the name.
"""
from office import *

NAMES = {"a tab": b"1.\tRent.md", "a Windows-1252 letter": b"M\xfcller.md"}


def story():
    ann = Peer("ann")
    for number, (what, name) in enumerate(NAMES.items()):
        dossier, folder = f"matter {number}", PLACE / f"notes {number}"
        ann.ask("new", dossier)
        folder.mkdir()
        (folder / "lease.md").write_text("The rent is due.\n")
        (folder / os.fsdecode(name if FAULT else b"plain.md")).write_text("He has paid.\n")
        ann.show("import", dossier, folder)
        ann.run("export", dossier, PLACE / f"back {number}")
        texts = sorted(file.read_text() for file in (PLACE / f"back {number}").glob("*.md"))
        if texts != ["He has paid.\n", "The rent is due.\n"]:
            yield f"with {what} in one name, {len(texts)} of 2 files came in"


tell(story)
