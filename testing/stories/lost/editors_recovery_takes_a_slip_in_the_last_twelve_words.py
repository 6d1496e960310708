"""The editor's *Use a recovery phrase…* takes a slip in the last twelve words, and seals the new laptop for the slip. The paper never opens it.

Ann's laptop is dead. She types her 36 words on the welcome screen of a new one, and swaps two of the last twelve. One such slip in sixteen
passes their checksum, and the story looks for one. She is shown no new phrase, and is not reminded to make one. She works, and backs up.
Her paper is right, but opens neither the home nor the backup. With CONTROL=1 she makes no slip.

Right result: the slip is refused, or a phrase that she has been shown opens both, or she is told that she has no phrase written down.
"""

import itertools
from collections.abc import Iterator

from office import FAULT, PLACE, Peer, founder, tell
from upkeep import Folder, secret
from welcome import PASSPHRASE, submit


def slips(words: list[str]) -> Iterator[list[str]]:
    """The phrase with two of its last twelve words swapped, and then with one in the place of another."""
    for one, other in itertools.combinations(range(24, 36), 2):
        yield [words[{one: other, other: one}.get(at, at)] for at in range(36)]
    for one, other in itertools.product(range(24, 36), range(36)):
        yield [words[other if at == one else at] for at in range(36)]


def story() -> Iterator[str]:
    ben, ann, passphrase = founder("Ben"), Peer("Ann"), secret("passphrase", PASSPHRASE)
    ben.invite(ann)
    paper = ann.ask("seal", "--new-passphrase-file", passphrase)["phrase"].split()

    laptop, colleague = Peer("New"), ben.ask("id")["peer"]
    laptop.up()
    tries = (it for it in slips(paper) if it != paper) if FAULT else [paper]
    if not any(submit(laptop, "recover", {"phrase": " ".join(typed), "peer": colleague}) for typed in tries):
        assert FAULT
        return

    unlocked = "--passphrase-file", passphrase
    laptop.ask(*unlocked, "new", "mine")
    laptop.ask(*unlocked, "edit", "mine", "story", "--at", 0, "--insert", "The port sold the pier.")
    (PLACE / "stick").mkdir()
    laptop.show(*unlocked, "backup", "to", PLACE / "stick")
    if list(laptop.home.glob("records/*phrase-unwritten*")):
        return

    spare, phrase = Folder(PLACE / "spare"), secret("paper", " ".join(paper))
    spare.show("recover", "--phrase-file", phrase, "--backup", PLACE / "stick")
    laptop.show("recover", "--phrase-file", phrase)
    for peer, what in (spare, "backup"), (laptop, "home"):
        if "sold the pier" not in peer.cat(dossier="mine"):
            yield f"her true phrase does not open the {what}"


tell(story)
