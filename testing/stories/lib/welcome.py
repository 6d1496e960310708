"""The forms of the welcome screen, after which a peer starts again under another key."""

from acts import api
from office import PLACE, Peer, until

PASSPHRASE = "correct horse battery staple"


def submit(peer: Peer, path: str, fields: dict[str, str]) -> bool:
    """Says whether the form was taken. If so, the home is now sealed, and its peer is stopped."""
    try:
        api(peer, path, {**fields, "passphrase": PASSPHRASE})
    except ValueError:
        # Only a refusal has a body.
        assert until(lambda: "this home is sealed" in (PLACE / f"{peer.name}.errors").read_text(), 60), "the peer did not start again"
        peer.stop()
        return True
    return False
