"""`seal` refuses a short passphrase as one that could be guessed, but takes "aaaaaaaaaaaa". A thief who tries each letter twelve times opens the home.

Promises: 36, 100.
Right result: such a passphrase is refused.
Cause: only its length is checked (journal/bugs/one_letter_passphrase.md).
"""
from office import *
from disks import offline_founder
from upkeep import secret


def story():
    ann, guess = offline_founder("Ann"), secret("guess", "a" * 12)
    chosen = guess if FAULT else secret("chosen", "walrus ledger quince harbour")
    is_sealed = ann.show("seal", "--new-passphrase-file", chosen).returncode == 0
    assert FAULT or is_sealed
    if is_sealed and "start" in ann.show("--passphrase-file", guess, "cat", "d", "story").stdout:
        yield "the sealed home opens with one letter typed twelve times"


tell(story)
