"""Once a dossier has 30,000 operations, a plain restart changes its clause numbers and drops its marks, for good.

Ann and Ben hold the same operations, and only Ann restarts. Her first clause is then a heading, so every other clause's number is one too low;
the mark on a sentence that Ben added to a paragraph which she had dropped is gone; and `verify` fails, with the hint to restart.

Promises: 4 (the same operations show the same), 34 (marked everywhere), 49 (a line keeps its number), 8.
Right result: the restarted peer shows the lines, the marks and the digest that it showed before, as do Ben and a newcomer, and `verify` passes.
Cause: tideline-core dossier/decide.rs:171 and :247. A line record (a format of attribute 8 or 9) is a note (graph/piece.rs:171), so it is not
among the `notable` operations, and those alone are indexed again when a snapshot is loaded (decide.rs:94-107).
Fails with: The Buyer shall pay in 30 days
"""
from office import *
from texts import *
from clauses import *

CLAUSES = ["The Supplier shall deliver gravel.", "The Buyer shall pay in 30 days.", "Liability is capped.", "English law applies."]


def story():
    ann, ben, cy = team("start", "Ben", "Cy")
    for peer in ann, ben, cy:
        peer.up("--manual")
    numbered = [("number 0", it) for it in CLAUSES]
    supply, lease = make(ann, "supply", [("heading 1", "Draft"), *numbered]), make(ann, "lease", [("", it) for it in CLAUSES])
    hear(ben, ann)
    change(ann, "Draft\n", "", document="supply")
    change(ann, "Liability is capped.\n", "", document="lease")
    change(ben, "", " This does not apply to fraud.", after="Liability is capped.", document="lease")
    meet(ann, ben)
    age(ann)
    hear(ben, ann)

    def shown(peer):
        return {
            "the lines' styles": [style for style, _ in lines_of(peer, supply)],
            "the marks": [it["text"] for it in marks(peer, "lease")],
            "the lease": lines_of(peer, lease),
            "the digest": peer.ask("status", "d")["digest"][:12],
            "the status of `verify`": peer.run("verify", "d").returncode,
        }

    before = shown(ann)
    print(before)
    assert before == shown(ben) and before["the lines' styles"] == ["number 0"] * 4 and before["the marks"]
    if FAULT:
        restart(ann)
    hear(cy, ann)
    meet(ann, ben)
    assert len({peer.ask("status", "d")["operations"] for peer in (ann, ben, cy)}) == 1
    for peer in ann, ben, cy:
        for what, now in shown(peer).items():
            if now != before[what]:
                yield f"at {peer.name}'s, {what} went from {before[what]} to {now}"


tell(story)
