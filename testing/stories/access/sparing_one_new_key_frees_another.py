"""A removal that misses a move is waived for a new key that the remover has never seen.

After a move, Ben and Cy each give Mal a new key. Ann has heard only Ben. She removes everywhere both of the keys that she knows, and is told
that it is final. When she hears Cy, her laptop serves the third key, with no alert. With CONTROL=1 only Cy replaces the key, which is barred.

Promises: 13, 15, 87.
Right result: the key that Ann had not seen is barred.
Cause: tideline-core dossier/bars.rs, `are_unaware` takes the whole removal for repeated once any one successor is spared.

"""
from office import *
from moves import carry, offline_office
from clauses import reads_new_text


def story():
    old, ann, ben, cy, mal = offline_office(Ben="admin", Cy="admin", Mal="editor")
    seen, unseen = Peer("MalsSecond"), Peer("MalsThird")
    new = ann.ask("move", "d")["dossier"]
    assert all(carry(ann, peer, dossier) for peer in (ben, cy) for dossier in (old, new))
    cy.ask("replace-key", new, mal.key, unseen.key)
    if FAULT:
        ben.ask("replace-key", new, mal.key, seen.key)
        assert carry(ben, ann, new)
    for key in [mal.key, seen.key] if FAULT else [mal.key]:
        assert ann.show("revoke", "--everywhere", key, "--yes").returncode == 0
    assert carry(cy, unseen, new) and carry(cy, ann, new)
    ann.show("status", new)
    if reads_new_text(ann, unseen, new):
        yield "Mal, whom Ann removed everywhere, reads her new text by a key that she had never seen"


tell(story)
