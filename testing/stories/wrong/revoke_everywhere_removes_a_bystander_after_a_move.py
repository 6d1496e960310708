"""Under --json, `revoke --everywhere` also removes the colleagues whom its subject had invited into a moved dossier, and does not say so.

Mal, an admin in good standing, invites Pat to the new dossier. Later he leaves, and Ann removes him everywhere. If the old dossier comes first in
the command's list, the removal there counts as one that "missed the move", so the next is its repetition, and takes Pat for a puppet. Without --json
Pat stays. Ids decide the order, so the story uses six dossiers.

Promises: 17 (a removal keeps what the remover had seen), 80, 38.
Right result: only Mal is removed, as the command's own preview says.
Cause: tideline-cli commands/acts.rs:113 drops the previewed outline under --json, so each act is planned afresh after the one before
(tideline-api permissions/acts.rs:231, :298).
Fails with: removing Mal everywhere also removed Pat from
"""
from office import *
from moves import carry
from acts import role


def story():
    ann, mal, pat = map(Peer, ["Ann", "Mal", "Pat"])
    moved = []
    for nth in range(6):
        old = ann.ask("new", f"matter {nth}")["dossier"]
        ann.type("start", dossier=old)
        ann.grant(mal, "admin", old)
        new = ann.ask("move", old)["dossier"]
        assert carry(ann, mal, new)
        mal.grant(pat, "editor", new)
        assert carry(mal, ann, new) and role(ann, pat, new) == "editor"
        moved.append(new)
    done = ann.run(*["--json"] * FAULT, "revoke", "--everywhere", mal.key, "--yes")
    assert done.returncode == 0 and not any(role(ann, mal, new) for new in moved)
    print("the command names Pat:", "Pat" in done.stdout or pat.key[:8] in done.stdout)
    if gone := sum(role(ann, pat, new) is None for new in moved):
        yield f"removing Mal everywhere also removed Pat from {gone} of 6 moved dossiers"


tell(story)
