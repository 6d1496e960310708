"""A passphrase file that begins with a byte-order mark, or ends in a space, seals the home under a passphrase that is not the one seen.

`seal` says nothing. Ann deletes the file, as she should, and the words that she types are refused. Only the recovery phrase gets her in.
A second line in the file, or UTF-16 with no mark, does the same. With CONTROL=1 the file has only the words and a line ending.

Promise: CLI.md, "A sealed home".
Right result: the words open the home, or `seal` refuses the file or warns of it. Homes that are already sealed so must go on opening.
Cause: only line endings were trimmed from the file, while the passphrase was judged without its spaces.
"""
from office import *
from upkeep import Folder, secret

WORDS = "marble Otter quince lantern"


def story():
    typed, file = secret("typed", WORDS), PLACE / "saved.txt"
    for number, (form, saved) in enumerate({"a byte-order mark": f"\ufeff{WORDS}\r\n", "a space at its end": f"{WORDS} \n"}.items()):
        file.write_bytes((saved if FAULT else WORDS + "\r\n").encode())
        ann = Folder(PLACE / f"Ann{number}")
        sealing = ann.run("seal", "--new-passphrase-file", file)
        assert FAULT or sealing.returncode == 0
        if sealing.returncode == 0 and not sealing.stderr and ann.show("--passphrase-file", typed, "list").returncode:
            yield f"a file with {form} sealed the home in silence, and its words do not open it"


tell(story)
