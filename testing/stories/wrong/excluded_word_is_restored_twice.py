"""Restoring a version brings back an excluded word, and Excluded work still offers that word. Restoring it there gives "shall not not".

A whole sentence that comes back in the same way is taken off the list. The doubled sentence is marked as a collision.

Promise: 19 (excluded work can be restored, once).
Right result: nothing waits under Excluded work, and the word stands once.
Cause: tideline editor/versions.rs:119-128 types the word again and does not retire the original, as content/excluded.rs:209-214 does.
Only whole sentences are noted as restored (tideline-core dossier/revival.rs).
Fails with: Ben wrote one 'not', and the text reads
Known issue: Restoring excluded work
"""
from office import *
from texts import *
from clients import *


def story():
    ann, ben, cat = team("The tenant shall sublet.", "Ben", "Cat")
    apart(ann, ben, cat)
    change(ben, "", " not", after="shall")
    hear(cat, ben)
    version = name_version(cat, "As agreed")
    ann.ask("revoke", "d", ben.key)
    meet(ann, cat)
    assert cat.cat() == "The tenant shall sublet."
    if FAULT:
        restore(cat, id_of(cat), version)
    hear(ann, cat)
    ann.show("excluded", "d")
    ann.show("restore", "d", "--all")
    if ann.cat() != "The tenant shall not sublet.":
        yield f"Ben wrote one 'not', and the text reads {ann.cat()!r}"


tell(story)
