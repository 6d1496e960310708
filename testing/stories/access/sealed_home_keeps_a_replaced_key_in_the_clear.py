"""Dee's new laptop makes a key, which Ann lets in. Dee then finds her phrase, and runs `recover` with a passphrase, and `seal`.
The key that `recover` replaced stays in the sealed home in the clear, with its records. Whoever takes the disk reads her name, is an
editor, and with any ticket reads the whole dossier, all without the passphrase.

Promise: 99 and 36. A stopped, sealed home shows only ids, sizes and times.
Right: nothing in a sealed home gives a key or a name to someone who lacks the passphrase. The replaced key can be kept encrypted under the home's own.
Cause: store home.rs:137-144 moves `key`, `key.copy` and `records` to `replaced-key-N` as they are, and key.rs:77-94 seals and shreds only the top folder's.
Fails with: in the sealed home gives a member's key, which reads
"""
from office import *
from upkeep import *


def story():
    ann, old = founder("Ann"), Peer("Old")
    ticket = ann.grant(old)
    passphrase = secret("passphrase", "four quite unrelated words")
    phrase = secret("phrase", old.ask("seal", "--new-passphrase-file", passphrase)["phrase"])

    dee = Folder(PLACE / "new-laptop")
    if FAULT:
        first_key = dee.ask("id", "--name", "Dee Marlowe")["key"]
        ann.ask("grant", "d", first_key, "--role", "editor", "--name", "Dee")
    dee.show("--passphrase-file", passphrase, "recover", "--phrase-file", phrase)
    dee.ask("--passphrase-file", passphrase, "join", ticket)
    dee.ask("--passphrase-file", passphrase, "seal")
    ann.type("The source is the harbour master. ")
    assert dee.show("id").returncode == 1, "the home is not sealed"

    seized = shutil.copytree(dee.home, PLACE / "seized")
    for folder in {file.parent for file in seized.rglob("key*")} - {seized, seized / "records"}:
        thief = Folder(folder)
        shown = thief.show("--json", "id").stdout
        if FAULT and (first_key in shown or "Dee Marlowe" in shown):
            thief.show("join", ticket)
            yield f"with no passphrase, {folder.name} in the sealed home gives a member's key, which reads {thief.cat()!r}"


tell(story)
