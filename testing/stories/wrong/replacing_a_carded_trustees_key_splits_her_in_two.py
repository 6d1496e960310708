"""Dee, a trustee who has a card, loses her laptop and her phrases. Ann runs `replace-key` by Dee's name. It replaces the first key, and leaves
the other two in under that name. So the dossier has two people called Dee, each flagged as a possible impostor, and when Ben runs the same
command, as a trustee should, it is refused.

Promises: CLI.md: "With a card, a name means all the person's keys", and "`replace-key` [is] run once by each trustee, with the same arguments".
Right result: Ben's command votes, and there is one Dee, as there is if she had no card.
"""
from collections.abc import Iterator

from office import *
from acts import board, meet
from cards import Card


def story() -> Iterator[str]:
    ann, ben, dee = board("Ann Ben Dee", trustees="Ann Ben Dee")
    if FAULT:
        ann.ask("device", "admit", Card(dee).text)
    meet(ann, ben)
    new = Peer("New")
    ann.ask("replace-key", "d", "Dee", new.key)
    meet(ann, ben)
    is_refused = ben.show("replace-key", "d", "Dee", new.key, "--yes").returncode != 0
    meet(ann, ben)
    if "another name looks alike" in ann.show("members", "d").stdout:
        yield "there are two people called Dee"
    if is_refused:
        yield "the second trustee's command is refused"


tell(story)
