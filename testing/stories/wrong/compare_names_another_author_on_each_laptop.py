"""Comparing the same two named versions, Ann's laptop says that Ben restyled a line, and Ben's says that Ann did.

While apart, each restored a version in which a line is a heading.

Promises: 63 (*Compare* shows who wrote each part), 4.
Right result: both laptops name the same author.
Cause: tideline-api editor/formats.rs:118 takes the covering format that arrived here last, and not the one that is in force.
Fails with: Ann's laptop credits the heading to
"""
from office import *
from texts import *
from clauses import *


def story():
    ann, ben = team("start", "Ben")
    for peer in ann, ben:
        peer.up("--manual")
    lease = make(ann, "lease", [("", "Rent is due."), ("heading 1", "Notice"), ("", "It is written.")])
    first = name_version(ann, "First")
    change(ann, "\n", "", after="due.", document="lease")
    change(ann, "", "\n", after="due.", document="lease")
    assert lines_of(ann, lease)[1] == ("", "Notice")
    plain = name_version(ann, "Plain")
    hear(ben, ann)
    for peer in (ann, ben) if FAULT else (ann,):
        api(peer, "d/versions", {"restore": {"document": lease, "version": first}})
    meet(ann, ben)
    last = name_version(ann, "Last")
    hear(ben, ann)
    names = {ann.key: "Ann", ben.key: "Ben"}
    hers, his = ([names[it["author"]] for it in api(peer, f"d/history/{lease}/{plain}/{last}")["reformatted"]] for peer in (ann, ben))
    assert hers and his
    if hers != his:
        yield f"Ann's laptop credits the heading to {hers}, and Ben's to {his}"


tell(story)
