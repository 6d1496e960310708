# An unusable proxy skipped the wait for the hub

**Found by.** An independent test of removals and access, on real peers.

**How it showed.** With `ALL_PROXY` naming a SOCKS proxy, a removed member was served at once, though the mailbox answered by UDP in 0.2 s.

**Cause.** Any failure of the link to the relay was taken for the hub's refusal.

**Fix.** In [the gate](../gate.md), only the mailboxes answer for themselves. A firewall that rejects TCP is no answer either.

**Cost.** A hub whose process has stopped now costs 1.5 s on each new network, as one that is switched off always did.

**Test.** The story `access/unusable_proxy_skips_the_wait_for_the_hub`.
