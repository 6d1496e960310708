"""Ann links a second computer, with a passphrase, and starts its backup. The backup is called complete. But it is encrypted for a recovery phrase
that the linking drew and threw away, so when that computer dies, none of the phrases that she was ever shown brings back its work.

Right: a home whose phrase nobody has seen is refused a backup, as one with no phrase is. With CONTROL=1 she links with no passphrase, is
refused, and follows the advice to run `tideline seal`.
"""

import re
from collections.abc import Iterator

from disks import offline_founder
from office import FAULT, PLACE, tell
from upkeep import Folder, secret


def story() -> Iterator[str]:
    ann, second, stick = offline_founder("Ann"), Folder(PLACE / "Second"), PLACE / "stick"
    stick.mkdir()
    passphrase = secret("passphrase", "four quite unrelated words")
    unlock = ("--passphrase-file", passphrase)
    phrases = [ann.ask("device", "setup")["phrase"]]
    ann.ask("device", "admit")
    phrases.append(ann.ask("seal", "--new-passphrase-file", passphrase)["phrase"])
    ann.up("--manual", *unlock)
    linked = second.show(*(unlock if FAULT else ()), "device", "link", ann.address, "--phrase-file", secret("words", phrases[0]))
    assert linked.returncode == 0 and not re.search(r"(\b[a-z]+\s+){36}", linked.stdout + linked.stderr), "it must try the phrase that is printed"
    ann.stop()
    second.ask(*unlock, "edit", "d", "story", "--at", 0, "--insert", "Written on the road. ")
    if second.show(*unlock, "backup", "to", stick).returncode != 0:
        phrases.append(second.ask(*unlock, "seal", "--new-passphrase-file", passphrase)["phrase"])
        second.ask(*unlock, "backup", "to", stick)
    laptops = [Folder(PLACE / f"New{nth}") for nth in range(len(phrases))]
    for laptop, phrase in zip(laptops, phrases, strict=True):
        laptop.show("recover", "--phrase-file", secret("phrase", phrase), "--backup", stick)
    if not any("on the road" in it.cat() for it in laptops):
        yield "the backup is called complete, and no phrase that she was shown restores it"


tell(story)
