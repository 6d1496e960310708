"""Ann exports to one folder each night, with --force. One block of her log goes bad. That night's export replaces her whole story with
its first line, and exits 0. The folder was the only other copy of the lost block.

Promise: 69 and 26. `export` writes every document, and leaves whole files or the old ones. OPERATING.md calls it the only backup of a damaged copy.
Right: the text that only the folder still has is not overwritten. The export can be refused, or go beside it, until the damage is mended or accepted.
Cause: cli commands/folders/export.rs:24-52 never asks whether the copy is damaged or half there; commands/mod.rs:80 warns only when the files have been replaced.
Fails with: and the backup of
"""
from office import *
from disks import *

LOST = "The harbour master named the buyer.\n"


def story():
    ann, folder = offline_founder("Ann"), PLACE / "backup"
    add = lambda text: ann.type(text, at=len(ann.cat()))
    block = written_by(ann, lambda: add(LOST))
    for number in range(5):
        add(f"Paragraph {number}.\n")
    ann.ask("export", "d", folder, "--force")
    before = (folder / "story.md").read_text()
    assert LOST in before
    if FAULT:
        spoil(ann, block)

    done = ann.show("export", "d", folder, "--force")
    if not any(before in file.read_text() for file in folder.rglob("*") if file.is_file()):
        yield f"export exits {done.returncode}, and the backup of {len(before)} letters now reads {(folder / 'story.md').read_text()!r}"


tell(story)
