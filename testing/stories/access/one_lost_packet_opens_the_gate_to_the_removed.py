"""On a satellite link, the loss of one packet to the hub makes a laptop serve a removed member, though the hub has answered.

The packet is the last of the handshake. The laptop itself then closes the connection, meaning to dial again, but the visit counts as
failed, and that lets peers in. With CONTROL=1 no packet is lost.

Promise: 118 (on a new network, hubs are asked for removals before anyone is served).
Right result: the laptop dials again while peers wait. Mal does not get Ben's text, and Ann does.
Cause: net lost_handshake.rs:34 closes the connection, and endpoint.rs:250 says that the caller should dial again. node mail/client.rs:84
does not, and mail/gate.rs:164 opens the gate at the first failure.
Needs: root, unshare, nsenter, ip, nft
Fails with: one packet to the hub was lost, and Ben served Mal before he had read
"""
from wires import *
from office import *


def is_end_of_handshake(frame):
    """Whether it is a datagram for the mailboxes that holds a QUIC packet of the kind Handshake, with more than an acknowledgement."""
    def number(at):
        size = 1 << (rest[at] >> 6)
        return int.from_bytes(rest[at : at + size], "big") % (1 << 8 * size - 2), at + size

    rest = frame[42:] if frame[12:14] == b"\x08\x00" and frame[23] == 17 and frame[36:38] == (444).to_bytes(2, "big") else b""
    while rest and rest[0] & 0x80:
        kind, at = rest[0] >> 4 & 3, 6 + rest[5]
        at += 1 + rest[at]
        if kind == 0:
            at = sum(number(at))
        length, at = number(at)
        if kind == 2 and length > 150:
            return True
        rest = rest[at + length :]
    return False


def story():
    hub = HubMachine().up()
    ann, ben, mal = removal_waits(hub)
    ben.machine.shape(2, 2, 600)
    lost = []
    if FAULT:
        ben.machine.upward.loses = lambda frame: not lost and is_end_of_handshake(frame) and not lost.append(frame)
    ben.up()
    leaked = has_leaked(ann, ben, mal)
    assert len(lost) == FAULT
    if leaked:
        yield "one packet to the hub was lost, and Ben served Mal before he had read her removal there"


tell(story)
