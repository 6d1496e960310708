"""A removal that is signed on a home restored from a backup, and called final, is undone in silence at the next sync.

Ann demotes Dee to reader. Her laptop is then put back from an earlier backup, and she removes Dee altogether. That revocation is, byte for byte, the
first half of the forgotten demotion, whose grant therefore "follows" it. Dee is a reader again, everywhere, with no alert, and reads new text.

Promises: 15 (after "final", they stay out), 13, 29 (restoring an old copy is safe); RULE, "It therefore beats a concurrent grant".
Right result: Dee stays out. No grant was signed after this removal.
Cause: a permission operation's id follows from its author, links and action alone, with no salt (tideline-core operation/permission.rs:177), and a restored
copy gives it the same links as before (dossier/next_links.rs:65-67).
Fails with: Ann was told that Dee's removal is final, and after a sync Dee is a
"""
from office import *
from texts import *
from acts import role
from clauses import reads_new_text
from disks import back_up, restore


def story():
    ann, ben, dee = team("start", "Ben", "Dee")
    backup = back_up(ann)
    ann.grant(dee, "reader")
    hear(ben, ann)
    if FAULT:
        restore(ann, backup)
    assert ann.ask("revoke", "d", dee.key)["removal"] == "final"
    ben.up("--manual")
    ann.ask("sync", "d", "--with", ben.address)
    assert agree(ann, ben)
    print("alerts:", ann.ask("status", "d")["alerts"])
    if role(ann, dee):
        yield f"Ann was told that Dee's removal is final, and after a sync Dee is a {role(ann, dee)}"
    if reads_new_text(ann, dee, "d"):
        yield "she reads what Ann writes afterwards"


tell(story)
