"""Ann's disk dies. Her new laptop makes a key, which an admin may already have put in the old one's place. She then rescues the folder `dossiers`, puts it in
the new home and runs `recover`. The new key is overwritten without a word, and has no phrase. With no rescued folder it is kept, and she is told where.

Promise: 93. "A key that has none is moved to `replaced-key-1` in that home" (OPERATING.md, A damaged disk).
Right: the replaced key is kept, and `recover` says where.
Cause: store home.rs:112-115 takes the home for the phrase's own once that opens a log, so :121 moves nothing aside and :126 writes over both copies.
Fails with: the laptop's own key is gone, and the home has only
"""
from office import *
from disks import offline_founder
from upkeep import *


def story():
    old, new = offline_founder("Old"), Peer("New")
    passphrase = secret("passphrase", "four quite unrelated words")
    phrase = secret("phrase", old.ask("seal", "--new-passphrase-file", passphrase)["phrase"])
    if FAULT:
        shutil.copytree(old.home / "dossiers", new.home / "dossiers", dirs_exist_ok=True)

    kept_in = new.ask("recover", "--phrase-file", phrase).get("replaced_key_in")
    assert not FAULT or new.cat() == "start"
    if not (kept_in and Path(kept_in).exists()):
        yield f"the laptop's own key is gone, and the home has only {sorted(it.name for it in new.home.iterdir())}"


tell(story)
