"""A named version shows other clause numbers than the document had when it was named, and restoring it renumbers the document.

Ann deletes the heading "Draft" above four numbered clauses, and names the version. In that version the first clause is a heading, and
clause 2 is clause 1. It takes one person, one edit, and no restart.

Promises: 62 (a named version reads the same), 63 (restoring makes the document read so again), 47 (formatting shows in old versions).
Right result: the version has the lines that were shown when it was named, and so has the document once that version is restored.
Cause: tideline-core dossier/decide.rs:171 and :247 keep line records from the catalogue, whose `formats` are all that a past version reads
(dossier/view.rs:250). So there the first line's hidden head is never found (dossier/formatting/first_head.rs:38), and the root's style is taken.
Fails with: when it was named, and the named version begins with
"""
from office import *
from texts import *
from clauses import *

CLAUSES = ["The Supplier shall deliver gravel.", "The Buyer shall pay in 30 days.", "Liability is capped.", "English law applies."]


def story():
    (ann,) = team("start")
    ann.up("--manual")
    supply = make(ann, "supply", [("heading 1", "Draft"), *[("number 0", it) for it in CLAUSES]])
    if FAULT:
        change(ann, "Draft\n", "", document="supply")
    signed = lines_of(ann, supply)
    assert signed[-4:] == [("number 0", it) for it in CLAUSES]
    version = name_version(ann, "As signed")
    change(ann, "30", "60", document="supply")
    named = lines_of(ann, supply, version)
    api(ann, "d/versions", {"restore": {"document": supply, "version": version}})
    restored = lines_of(ann, supply)
    print(signed, named, restored, sep="\n")
    if named != signed:
        yield f"the document began with {signed[0]} when it was named, and the named version begins with {named[0]}"
    if restored != signed:
        yield f"restoring that version makes the document begin with {restored[0]}"


tell(story)
