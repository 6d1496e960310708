"""Ann has changed her passphrase, so she has two recovery phrases, and each restores her backup. Her laptop dies. She restores the backup with
the second phrase, and sets a passphrase again, as the guide says. The next backup writes each exhibit again for the phrases that the new
laptop knows, and deletes the file that the first phrase opened. That phrase, which is in her safe, no longer brings back any exhibit.

Right: "the earlier phrases go on working". With CONTROL=1 the laptop does not die, and she sets the third passphrase on it.
"""

from collections.abc import Iterator
from pathlib import Path

from disks import offline_founder
from office import FAULT, PLACE, Peer, tell
from upkeep import Folder, secret

STICK, DEED = PLACE / "stick", b"the only scan of the deed"


def seal(peer: Peer, name: str, *options: object) -> tuple[Path, Path]:
    """Gives the files of the new passphrase and of its recovery phrase."""
    passphrase = secret(f"{name}.passphrase", f"the {name} of several unrelated words")
    return passphrase, secret(f"{name}.phrase", peer.ask(*options, "seal", "--new-passphrase-file", passphrase)["phrase"])


def restored(name: str, phrase: Path) -> Peer:
    laptop = Folder(PLACE / name)
    laptop.show("recover", "--phrase-file", phrase, "--backup", STICK)
    return laptop


def has_deed(laptop: Peer) -> bool:
    file = PLACE / f"{laptop.name}.deed"
    return laptop.show("fetch", "d", "deed.pdf", file).returncode == 0 and file.read_bytes() == DEED


def story() -> Iterator[str]:
    STICK.mkdir()
    ann = offline_founder("Ann")
    (PLACE / "deed.pdf").write_bytes(DEED)
    ann.ask("attach", "d", PLACE / "deed.pdf")
    passphrase, first = seal(ann, "first")
    passphrase, second = seal(ann, "second", "--passphrase-file", passphrase)
    ann.ask("--passphrase-file", passphrase, "backup", "to", STICK)
    if FAULT:
        ann = restored("New", second)
        assert has_deed(ann)
    passphrase, _ = seal(ann, "third", *(() if FAULT else ("--passphrase-file", passphrase)))
    ann.ask("--passphrase-file", passphrase, "backup", "now")
    if not has_deed(restored("Newer", first)):
        yield "the first phrase no longer restores the exhibit"


tell(story)
