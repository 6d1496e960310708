"""A fixed bug. Dee reports her third computer lost. She then gives its key a seat in another dossier by mistake, and is told nothing.
Ann, who is no steward, has heard the report, and moves a dossier in which that key is still a member. It comes along.

Right result: a struck key gets a seat only if the admin names it with `--readmit`, and stays behind in a move.
"""
from collections.abc import Iterator

from cards import Card
from office import Peer, tell, until


def story() -> Iterator[str]:
    ann, dee = Peer("Ann"), Peer("Dee")
    card = Card(dee)
    stolen = card.keys[2]
    ann.ask("new", "d")
    ann.up()
    dee.up()
    dee.ask("join", ann.ask("grant", "d", card.text, "--role", "editor", "--name", "Dee", "--yes")["ticket"])
    card.report_lost(3, at=dee)
    assert until(lambda: "reported lost" in ann.show("status", "d").stdout, 60), "Ann was not told"

    ann.ask("new", "other")
    grant = "grant", "other", stolen, "--role", "editor", "--yes"
    refused = ann.show(*grant)
    if not refused.returncode or "reported lost" not in refused.stderr:
        yield f"a plain yes lets the struck key in: {refused.stderr!r}"
    if ann.show(*grant, "--readmit", stolen).returncode:
        yield "naming the key does not let it in"
    if not ann.show("grant", "d", stolen, "--role", "admin", "--yes").returncode:
        yield "a plain yes promotes the struck key"

    moved = ann.ask("move", "d", "--yes")["dossier"]
    members = ann.ask("members", moved)["members"]
    assert dee.key in members, "the move left out too much"
    if stolen in members:
        yield "the struck key has come along in the move"


tell(story)
