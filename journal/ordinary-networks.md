# The networks that people have

Stories on real peers in network namespaces showed seven faults on networks that no benchmark had: an office's proxy, a bare cable, a laptop with
containers, a clock two hours out.

## A proxy that fails

The relay went through the proxy, while the mailbox's dial and address discovery went to the same hub by UDP.

| Option | Result |
|---|---|
| Never go round it, as curl does | A laptop with a stale setting never hears a removal that waits at its hub, and serves the removed. That is [a bug that was fixed](bugs/unusable_proxy_skips_the_wait_for_the_hub.md). |
| Go round it always, and say so | The hub learns the address even while the proxy works |
| **Go round only a proxy that fails, and say so** | Chosen. A reply of 5xx is no failure of the proxy's, or a hub could unmask a laptop by refusing TCP. `socks5h` and `socks4a` are what people who hide use, so those never go round. |

Not solved: iroh remembers an address that has answered, so a peer that has once gone round may go on doing so after the proxy is back. And its hole punching cannot be turned off
for one connection, so a hostile hub can offer an address and be probed there.

A secure proxy had never worked with a Tideline hub: its certificate was checked against the hub's key.

## A wrong clock

A call names its hour, so that nobody can replay it to see who reacts.

| Option | Result |
|---|---|
| Allow a day | A replay tracks people for a day, and a flat battery's clock still fails |
| Say in `status` that a clock is wrong | They still do not meet |
| Call back in the caller's own hour | Anyone could obtain a call that is good at an hour of their choosing |
| **Call back with a nonce that begins as the caller's** | Chosen. It is good only while that call lasts, and is sent whether or not the caller was recognised. |

## Addresses

Discovery used only the addresses that iroh offers, which leave out 169.254/16 and fd00::/8 beside any other. It now uses every interface, and answers with that link's addresses first,
since only eight are kept. Addresses in fe80::/10 were tried and taken out: the dial arrives, but iroh drops the scope of its source, and the reply fails with `EINVAL`.

Losing any address closed every connection. Now only those close whose path begins there. The first guess was that this would cure the broken fetch, and it failed two runs of seven:
iroh had moved the connection onto the container's address, which Linux answers for on any link. So a holder whose connection ends is also asked again, up to five times in a row.
