"""Ann starts to write a bundle to the wrong stick, and presses Ctrl-C. The stick looks empty, and she hands it on. A hidden file on it has the dossier's whole
history in the clear, and no later `bundle write` there removes it. SIGTERM, as from a timer's limit or a shutdown, does the same, and `fetch` writes in the same way.

Promise: 69 and 14. `bundle write` leaves a whole file or the old ones, and a stranger gets nothing.
Right: a command that is interrupted leaves its whole file under the name asked for, or nothing.
Cause: cli files.rs:52-58 names the draft at once and removes it only when it is dropped; no command but `up` and `hub` handles a signal, and
only `export` sweeps drafts (commands/folders/export.rs:83).
Fails with: The source is the harbour master
"""
import signal
from office import *
from moves import attach


def story():
    ann, stick = founder("Ann"), PLACE / "stick"
    ann.type("The source is the harbour master. ")
    attach(ann, size=150_000_000)
    stick.mkdir()
    as_in_a_shell = lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    writing = subprocess.Popen(ann.command("bundle", "write", "d", stick / "d.bundle"), stdout=subprocess.DEVNULL, preexec_fn=as_in_a_shell)
    CLEANUP.append(writing.kill)

    def has_written():
        try:
            return any(it.readlink().parent == stick.resolve() and it.stat().st_size > 1e6 for it in Path(f"/proc/{writing.pid}/fd").iterdir())
        except OSError:
            return False

    while not has_written():
        assert writing.poll() is None, "the bundle was finished too soon"
    if FAULT:
        writing.send_signal(signal.SIGINT)
    writing.wait(100)
    (stick / "d.bundle").unlink(missing_ok=True)

    stranger = Peer("Stranger")
    for file in stick.iterdir():
        stranger.show("bundle", "read", file)
        yield f"the stick keeps {file.name}, in which a stranger reads {stranger.cat()!r}"


tell(story)
