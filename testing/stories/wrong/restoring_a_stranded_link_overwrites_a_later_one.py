"""Restoring a stranded link overwrites a colleague's later one.

A spoilt block strands a link that Ann made. Ben later links those words to the right address, and she receives that. Her `restore --all` puts the old
address back, and neither it nor `excluded` mentions his. Before stranded formats were restored, his stayed.
With CONTROL=1 nothing is spoilt.

Promises: 47 (formatting reaches colleagues), 90.
Right result: Ben's link stays, or she is told that it would go.
Cause: tideline content/recovery.rs, `plan_changes` signs each stranded format over whatever the words have been given since.
"""
from office import *
from clients import apart, emphasize, id_of, reading
from disks import *


def link(peer, address):
    apart(peer)
    emphasize(peer, id_of(peer), "start", "link", address)
    peer.stop()


def story():
    ann, ben = offline_founder("Ann"), Peer("Ben")
    admit(ann, ben)
    lost = written_by(ann, lambda: ann.type("notes", "notes"))
    link(ann, "https://old.example/")
    if FAULT:
        spoil(ann, lost)
        ann.ask("accept-loss", "d")
    carry(ann, ben)
    link(ben, "https://new.example/")
    carry(ben, ann)
    said = ann.show("excluded", "d").stdout + ann.show("restore", "d", "--all").stdout
    apart(ann)
    text = str(reading(ann, id_of(ann)))
    if "new.example" not in text and "Ben" not in said:
        yield f"the restoring undoes Ben's later link in silence: {text}"


tell(story)
