"""A laptop that cannot use a hub's relay serves a removed member without waiting for that hub's mailbox, which answers in 0.2 s.

Ben has ALL_PROXY set to a SOCKS proxy, so each try at the relay fails on his own laptop. That counts as the hub's refusal, although he
reaches its mailbox by UDP as ever. The same follows from an address that comes a second before its route.
With CONTROL=1 the variable is not set.

Promise: 118 (on a new network, hubs are asked for removals before anyone is served).
Right result: peers wait for the mailbox's dial, as for any silent hub. Mal does not get Ben's text, and Ann does.
Cause: node mail/gate.rs:146 does not wait for a hub whose relay is Unreachable, which net hubs/link.rs:176 says after any error,
even one that the hub never saw.
Needs: root, unshare, nsenter, ip, nft
Fails with: Ben served Mal while his dial to the mailbox that held her removal
"""
from wires import *
from office import *


def story():
    hub = HubMachine().up()
    ann, ben, mal = removal_waits(hub)
    hub.machine.shape(100, 100, 200)
    ben.up(env={**os.environ, **({"ALL_PROXY": "socks5://127.0.0.1:1080"} if FAULT else {})})
    if has_leaked(ann, ben, mal):
        yield "Ben served Mal while his dial to the mailbox that held her removal was on its way"


tell(story)
