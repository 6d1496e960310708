"""`recover` says that Dee's first key is kept in `replaced-key-1`, which is a home in itself. After `seal --keychain` that home
wants a passphrase that nobody was ever shown, and its hint is `recover`, for a key whose phrase was never printed. On b38d5bc3 it opens.

Promise: 101; FORMAT, "sealed with the same passphrase".
Cause: store keyring.rs `keep_replaced` seals it under the keychain's random passphrase, but tideline keychain.rs `seal` names
the entry only in the outer home's records.
Right result: the keychain opens it too.
"""
from office import *
from upkeep import *


def story():
    log_in()
    old, dee, passphrase = Peer("Old"), Peer("Dee"), secret("passphrase", "four quite unrelated words")
    dee.ask("recover", "--phrase-file", secret("phrase", old.ask("seal", "--new-passphrase-file", passphrase)["phrase"]))
    dee.ask("seal", *(["--keychain"] if FAULT else ["--new-passphrase-file", passphrase]))
    unlocking = [] if FAULT else ["--passphrase-file", passphrase]
    dee.ask(*unlocking, "id")
    if dee.key not in Folder(dee.home / "replaced-key-1").show(*unlocking, "--json", "id").stdout:
        yield "the keychain does not open the replaced key that it sealed"


tell(story)
