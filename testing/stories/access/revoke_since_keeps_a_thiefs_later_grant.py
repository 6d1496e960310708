"""`revoke --since` the thief's first edit keeps the grant and the removal that he signed after that edit. His puppet stays, and reads new text.

Admin Gus has 100 kB of unsent work when his laptop is stolen. The thief edits, lets a puppet in, and removes Ed. In a plain sync those two acts overtake
the unsent edits, so Ann's laptop takes them to have come before the false edit. Her preview names neither the puppet nor Ed.

Promises: 80 (`--since` also excludes that operation and later ones), 13; `tideline help revoke`: "all of theirs that did not come before it".
Right result: the puppet has no seat, and Ed is an editor. An honest edit links every permission operation that its author had, so this can be told.
Cause: tideline-core dossier/acts/removals.rs:107-108 goes by the order of arrival for permission operations too, though those may leave out their
author's backlog (dossier/author.rs:390-400) and are sent ahead of it.
Fails with: the puppet whom the thief let in after that edit is still an
"""
from office import *
from texts import *
from acts import role
from clauses import reads_new_text


def story():
    ann, ed, gus = team("start", "Ed", admins=("Gus",))
    puppet = Peer("Puppet")
    gus.put("report", prose(0.1 if FAULT else 0.001))
    theft = gus.type("FORGED ")
    gus.ask("grant", "d", puppet.key, "--role", "editor")
    gus.ask("revoke", "d", ed.key)
    hear(puppet, gus)
    gus.up("--manual")
    ann.ask("sync", "d", "--with", gus.address)
    gus.stop()
    assert ann.show("revoke", "d", gus.key, "--since", theft, "--yes").returncode == 0
    assert "FORGED" not in ann.cat() and ann.cat("report")
    if role(ann, puppet):
        yield f"the puppet whom the thief let in after that edit is still an {role(ann, puppet)}"
    if reads_new_text(ann, puppet, "d"):
        yield "she reads what Ann writes afterwards"
    if role(ann, ed) != "editor":
        yield "Ed, whom the thief removed, stays out"


tell(story)
