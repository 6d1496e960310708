"""Replacing a barred key again ends its bar in silence.

Ann's final removal of Mal crosses Ben's replacement of his key, so the new key is barred. Mal asks Ben for another replacement. Its preview calls him
a member and mentions no bar or removal. The alert then goes, and Ann's laptop serves him.
With CONTROL=1 the key is replaced only once.

Promises: 13, 15, 38 (acts are previewed).
Right result: the bar follows the key, as that for a lost removal does, or the preview says that it ends.
Cause: tideline-core dossier/replaced_keys.rs, `crossed_replacements` drops an inherited removal that is in the second grant's past, and no caution says so.
"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    _, ann, ben, mal = offline_office(Ben="admin", Mal="editor")
    laptop = second = Peer("MalsSecond")
    ben.ask("replace-key", "d", mal.key, second.key)
    assert ann.ask("revoke", "d", mal.key)["removal"] == "final"
    assert carry(ben, second) and carry(ann, ben)
    if FAULT:
        laptop = Peer("MalsThird")
        done = ben.show("replace-key", "d", second.key, laptop.key, "--yes")
        if done.returncode or any(words in done.stdout for words in ("barred", "the bar on", "Ann")):
            return
        assert carry(ben, laptop)
    assert carry(ben, ann)
    if reads_new_text(ann, laptop, "d"):
        yield "Mal, whose removal was final, reads Ann's new text by his third key"


tell(story)
