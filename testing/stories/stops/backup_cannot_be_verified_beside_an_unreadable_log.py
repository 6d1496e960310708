"""The disk will not read a dossier's log. Before she relies on last night's bundle, Ann runs `verify` on it. That fails, though the bundle is sound.

Promises: 76, 64 (a file is checked on any computer), 90.
Right result: the file is verified, with a note that it could not be compared with her own copy.
Cause: tideline history/verify.rs `verify_bundle` passes on the failure to load the copy with which it only means to compare.
Needs: strace
"""
from office import *
from disks import *


def story():
    ann, file = offline_founder("Ann"), PLACE / "nightly.bundle"
    ann.ask("bundle", "write", "d", file)
    unreadable = log_of(ann) if FAULT else PLACE / "nothing"
    done = subprocess.run(traced(ann, unreadable, "open,openat:error=EIO", "verify", "--file", file), capture_output=True, text=True, timeout=60)
    print(done.stdout + done.stderr)
    assert "strace:" not in done.stderr
    if "Every hash and signature is good" not in done.stdout:
        yield "a sound backup does not verify, because the log that it backs up is unreadable"


tell(story)
