"""`import` saves nothing of a folder that holds one thing which ends in .md and is no document.

The owner's file that Word keeps beside an open one ("~$ase notes.md") and a link whose file has gone each fail it. A named pipe hangs it.

Promises: 26 (all of a folder's .md files come in), 31 (nothing hangs).
Right result: the real file is imported, and the stray is left out, as hidden files and links to folders are.
Cause: cli commands/folders/import.rs:163-164 read whatever has the ending, and give up at the first failure.
Fails with: a link to a file that has gone
"""
from office import *

STRAYS = {
    "Word's owner file": lambda folder: (folder / "~$ase notes.md").write_bytes(b"\x03Ann".ljust(54) + b"\x03\0A\0n\0n\0".ljust(108, b"\0")),
    "a link to a file that has gone": lambda folder: (folder / "latest.md").symlink_to("moved away.md"),
    "a named pipe": lambda folder: os.mkfifo(folder / "preview.md"),
}


def story():
    ann = Peer("ann")
    for number, (what, make) in enumerate(STRAYS.items()):
        dossier, folder = f"matter {number}", PLACE / f"notes {number}"
        ann.ask("new", dossier)
        folder.mkdir()
        (folder / "lease notes.md").write_text("The rent is due.\n")
        if FAULT:
            make(folder)
        try:
            ann.show("import", dossier, folder, timeout=15)
        except subprocess.TimeoutExpired:
            yield f"{what} hangs the import"
            continue
        if ann.cat("lease notes", dossier) != "The rent is due.\n":
            yield f"{what} keeps the whole folder out"


tell(story)
