"""`vote-out --since` said that no operation matched an edit which was set aside, though `log` listed that edit.

A thief has Eve's key, and imports 4 MB. Ann removes Eve before that arrives, and her laptop sets his work aside. As a trustee she then
gives his first edit to `vote-out`. With CONTROL=1 the import is short, and stays loaded.

Right result: the edit is found, so the command goes ahead or gives a true reason.
"""
from office import *
from acts import board, carry


def story():
    ann, ben, cat, eve = board("Ann Ben Cat", "Ann Ben Cat", "Eve")
    first = eve.type("The thief's first words. ")
    eve.put("flood", prose(4 if FAULT else 0.01))
    ann.ask("revoke", "d", eve.key)
    carry(eve, ann)
    assert not FAULT or until(lambda: ann.ask("status", "d").get("set_aside"), 30), "nothing was set aside"
    assert first[:12] in ann.run("log", "d").stdout, "the log lacks the edit"
    done = ann.show("vote-out", "d", eve.key, "--since", first, "--yes")
    if "no operation here matches" in done.stderr:
        yield "`vote-out --since` says that no operation matches an edit which `log` lists"


tell(story)
