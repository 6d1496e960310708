"""Ann's home is sealed by the keychain. She copies it, seals it by the keychain once more, and later unpacks the copy over it. The home then
needs the newer entry, whose name the copy has written over. It asks for a passphrase that she has never had.

Right: "A copy that is unpacked over a home that has been sealed since takes the latest passphrase", which the keychain holds.
With CONTROL=1 she does not seal again.

"""

import shutil
from collections.abc import Iterator

from disks import back_up, offline_founder
from office import FAULT, tell
from upkeep import log_in, secret


def story() -> Iterator[str]:
    log_in()
    ann = offline_founder("Ann")
    phrase = secret("phrase", ann.ask("seal", "--keychain")["phrase"])
    copy = back_up(ann)
    if FAULT:
        ann.ask("seal", "--keychain")
    shutil.copytree(copy, ann.home, dirs_exist_ok=True)
    if "start" not in ann.show("cat", "d", "story").stdout:
        ann.show("recover", "--phrase-file", phrase)
        yield f"the keychain no longer opens her home, and her recovery phrase {'does' if 'start' in ann.cat() else 'does not either'}"


tell(story)
