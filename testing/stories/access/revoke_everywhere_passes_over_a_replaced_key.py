"""`revoke --everywhere` passes over a dossier in which the key was replaced.

Ben has replaced Mal's key in one of Ann's two dossiers. When Mal leaves, `revoke --everywhere Mal` tells her to give his key instead. She gives the one
that `members` shows in the other dossier. The command succeeds and never names the first, where he reads on.
With CONTROL=1 his key is not replaced.

Promises: 80 (`--everywhere` reaches every dossier that you administer), 13.
Right result: it removes the key's successor too, or fails and names that dossier.
Cause: tideline permissions/dismissal.rs, `identify` and `has_foothold` know only keys, though the ledger now says which key took whose place.
"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    dossier, ann, ben, mal = offline_office(Ben="admin", Mal="editor")
    ann.ask("new", "other")
    ann.grant(mal, dossier="other")
    laptop = Peer("MalsNewLaptop") if FAULT else mal
    if FAULT:
        ben.ask("replace-key", "d", mal.key, laptop.key)
    assert carry(ben, laptop) and carry(ben, ann)
    done = ann.show("revoke", "--everywhere", "Mal", "--yes")
    if done.returncode:
        done = ann.show("revoke", "--everywhere", mal.key, "--yes")
    is_warned = done.returncode and dossier[:8] in done.stdout + done.stderr
    if not is_warned and reads_new_text(ann, laptop, "d"):
        yield "after Ann removed him everywhere, Mal reads her new text by his new key"


tell(story)
