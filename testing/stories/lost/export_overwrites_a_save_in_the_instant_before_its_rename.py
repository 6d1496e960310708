"""An `export` without --force overwrote a file that its user saved after the export's last look at it, and before its rename.

That rename is held up for some seconds, and Ann saves meanwhile: in place, by a rename as many editors do, or under the name of a
document that is new to the folder. With CONTROL=1 she saves once the export has ended.

Right result: the file keeps her paragraph.
Needs: strace
"""
from collections.abc import Iterator

from office import FAULT, PLACE, Peer, tell, until
from scripting import begin

ADDED = "The minister signed it on 3 May.\n"


def play(how: str) -> Iterator[str]:
    ann, folder, calls = Peer(how), PLACE / f"{how}.export", PLACE / f"{how}.calls"
    ann.ask("new", "d")
    ann.type("Memo.\n", "other" if how == "new" else "memo")
    ann.ask("export", "d", folder)
    ann.type("Draft. ", "memo")
    file, passing = folder / "memo.md", PLACE / "saving"
    delay = ["-P", file, "-e", "trace=/^rename", "-e", "inject=/^rename:delay_enter=3s:when=1"]
    export = begin(["strace", "-f", "-qq", "-o", calls, *delay, *ann.command("export", "d", folder)])
    assert until(lambda: calls.exists() and "rename" in calls.read_text(), 120)
    if not FAULT:
        export.wait()
    (passing if how == "renamed" else file).write_text("Memo.\n" + ADDED)
    if how == "renamed":
        passing.rename(file)
    print(export.communicate()[0].strip())
    if ADDED not in file.read_text():
        yield f"export exits {export.returncode}, and the file that Ann saved ({how}) reads {file.read_text()!r}"
    elif any(folder.glob(".tideline-draft-*")):
        yield "a draft is left in the folder"


def story() -> Iterator[str]:
    for how in ("rewritten", "renamed", "new"):
        yield from play(how)


tell(story)
