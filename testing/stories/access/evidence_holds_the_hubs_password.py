"""An evidence file gave a stranger the hub's whole address, which OPERATING.md calls a password. With it he kept a dossier of his own at that hub.

He runs `bundle read` on the file, as its dialog suggests, and then `hubs`. With CONTROL=1 the hub is added only after the version has been named.

Promise: OPERATING.md, "The address is a password".
Right result: evidence does not let a stranger use the hub.
"""
import re

from office import *
from texts import team
from clients import apart, ask, name_version, stranger_with
from hubs import Hub


def can_use(address, nth):
    """Whether someone can pass a new dossier to a friend by a hub, when neither runs a peer."""
    sender, friend = Peer(f"Sender{nth}"), Peer(f"Friend{nth}")
    if sender.run("new", "d", "--hub", address).returncode:
        return False
    sender.type("Mine.")
    ticket = sender.grant(friend)
    sender.show("sync", "d")
    friend.show("join", ticket)
    return "Mine." in friend.cat()


def story():
    hub = Hub()
    (ann,) = team("The claim is denied.")
    apart(ann)
    if FAULT:
        ann.ask("hubs", "d", "--add", hub.address)
    version = name_version(ann, "As filed")
    if not FAULT:
        ann.ask("hubs", "d", "--add", hub.address)
    evidence = ask(ann, f"evidence/{version}", raw=True)
    stranger = stranger_with(evidence, "Stranger")
    assert "denied" in stranger.cat()
    stranger.stop()
    printed = stranger.show("hubs", "d").stdout + "".join(stranger.run("--json", it, "d").stdout for it in ("hubs", "status", "log"))
    print("The file itself spells out the address:", hub.address.encode() in evidence)
    found = re.findall(r"hub\w+@" + re.escape(hub.listen), printed + evidence.decode("ascii", "replace"))
    if any(can_use(address, nth) for nth, address in enumerate(set(found))):
        yield "with the address that the evidence gave him, a stranger passed a dossier of his own to a friend through the hub"


tell(story)
