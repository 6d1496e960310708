"""Ann attaches a deed, and is told that it is left at the hub, "so colleagues need not wait for this laptop". Her disk dies.
She carries on with her key on a new laptop, as the guide says, and runs `sync`. That deletes the hub's copy, which was the last,
and says nothing. Before that `sync`, she or Ben could have fetched it. A home that is put back from an older copy does the same.

Promises: LOCKERS.md, uploads are withdrawn if they "are deleted or destroyed". CLI.md: "Only `--destroy-for-ever` takes the last copy".
The guide: files "wait for 30 days", and "Restoring an old copy of a home is safe".
Right result: the file stays at the hub, and Ben and Ann can both fetch it.
"""
from collections.abc import Iterator

from office import *
from hubs import Hub, office, visit
from upkeep import secret


def story() -> Iterator[str]:
    ann, ben = office([Hub()], "Ben")
    deed = PLACE / "deed.txt"
    deed.write_text(prose(0.01))
    ann.ask("attach", "d", deed)
    assert ann.ask("sync", "d")["exhibits"]["is_done"]
    visit(ben)

    phrase = ann.ask("seal", "--new-passphrase-file", secret("passphrase", "correct horse battery"))["phrase"]
    shutil.rmtree(ann.home)
    ann.ask("recover", "--phrase-file", secret("phrase", phrase))
    ben.up()
    ann.ask("join", "--all", ben.ask("id")["peer"], "--still-a-member", ben.key)
    ben.stop()
    if FAULT:
        ann.show("sync", "d")

    for reader in ben, ann:
        fetched = PLACE / f"{reader.name}.txt"
        if reader.show("fetch", "d", deed.name, fetched).returncode:
            yield f"the only copy of the deed is gone from the hub, so {reader.name} cannot fetch it"
        else:
            assert fetched.read_text() == deed.read_text()


tell(story)
