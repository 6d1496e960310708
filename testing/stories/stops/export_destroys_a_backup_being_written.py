"""A `bundle write` to a backup folder is under way when an `export` to the same folder runs. The export deletes the bundle's
unfinished file, so that night has no backup, and the error blames the path. A `fetch` or a second `export` ends likewise.

Promise: 108 and 69. Any number of commands run at once, and only `export --force` overwrites.
Right: both commands succeed, and the bundle verifies.
Cause: cli files.rs:105-111 takes every `.tideline-draft-*` for a killed command's, from commands/folders/export.rs:83. A lock on each draft would tell them apart.
Fails with: the backup fails
"""
import signal
from office import *
from moves import attach


def story():
    ann, folder = founder("Ann"), PLACE / "backup"
    attach(ann, size=150_000_000)
    folder.mkdir()
    file = folder / "nightly.bundle"
    writing = subprocess.Popen(ann.command("bundle", "write", "d", file), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    CLEANUP.append(writing.kill)

    def has_written():
        try:
            return any(it.readlink().parent == folder.resolve() and it.stat().st_size > 1e6 for it in Path(f"/proc/{writing.pid}/fd").iterdir())
        except OSError:
            return False

    while not has_written():
        assert writing.poll() is None, "the bundle was finished too soon"
    # The pause stands in for a slow stick.
    writing.send_signal(signal.SIGSTOP)
    ann.ask("export", "d", folder if FAULT else PLACE / "elsewhere")
    writing.send_signal(signal.SIGCONT)
    printed = writing.communicate(timeout=100)[0]
    print(printed)
    if writing.returncode or ann.run("verify", "--file", file).returncode:
        yield f"the backup fails: {printed.splitlines()[0]}"


tell(story)
