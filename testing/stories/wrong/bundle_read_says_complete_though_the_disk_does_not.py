"""Ben reads a whole bundle as his first copy, and the disk turns out to be full at one of the flushes. `bundle read` says that the copy is
complete, but at its next start it is not, and he cannot edit it.

Promise: 1. What is confirmed is on the disk.
Right: whichever flush fails, the command fails or the copy is complete, and reading the bundle again completes it.
Cause: node dossier/open.rs, `complete_by_bundle`, only logged a failure to record that the copy is complete.
"""
from office import *
from disks import *


def story():
    ann, ben, file = offline_founder("Ann"), Peer("Ben"), PLACE / "whole.bundle"
    ann.grant(ben, "editor")
    ann.ask("bundle", "write", "d", file)
    empty = back_up(ben)
    for first in range(1, 21) if FAULT else [1000]:
        restore(ben, empty)
        strace = ["strace", "-f", "-qq", "-o", os.devnull, "-e", f"inject=fsync,fdatasync:error=ENOSPC:when={first}+"]
        done = subprocess.run([*strace, *ben.command("bundle", "read", file)], capture_output=True)
        if done.returncode != 0:
            ben.ask("bundle", "read", file)
        if not ben.ask("status", "d")["complete"]:
            yield f"with flushes failing from number {first}, it exits {done.returncode}, and the copy stays incomplete"


tell(story)
