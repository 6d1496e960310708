"""An import is killed after it has saved Ann's new line, but before it has told the folder. She deletes that line from the file and imports again.
The command exits 0, and the line that she withdrew stays in the document, unmarked.

Promises: 67 (importing brings what you changed, however often), 31.
Right result: the document reads as her file does, or the second import fails and says that the first was interrupted.
Cause: cli commands/folders/import.rs:58-62 signs first and records afterwards, and leaves no note in the folder beforehand, as an export does.
Needs: strace
Fails with: The claim is denied.\nWe would settle for 900.\nCosts are reserved.\n
"""
from office import *
from texts import team
from disks import traced


def story():
    (ann,), folder = team("The claim is denied.\nCosts are reserved.\n"), PLACE / "folder"
    ann.ask("export", "d", folder)
    (folder / "story.md").write_text("The claim is denied.\nWe would settle for 900.\nCosts are reserved.\n")
    killed = traced(ann, folder / ".tideline-version", "rename,renameat,renameat2:signal=KILL", "import", "d", folder)
    subprocess.run(killed if FAULT else ann.command("import", "d", folder), capture_output=True, timeout=60)
    final = "The claim is denied.\nCosts are reserved.\n"
    (folder / "story.md").write_text(final)
    done = ann.show("import", "d", folder)
    assert FAULT or done.returncode == 0
    if done.returncode == 0 and ann.cat() != final:
        yield f"the import succeeds, and the document reads {ann.cat()!r}, with {len(ann.ask('collisions', 'd')['listed'])} marked"


tell(story)
