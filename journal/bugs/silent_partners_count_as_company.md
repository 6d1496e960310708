# Silent partners counted as company (fixed)

**How it showed.** In [a check of the promises](../promise-checks.md), a laptop listed two partners for 22 s from whom nothing came, and so visited its hub as seldom as one in company. QUIC waits at least three probe timeouts
before it ends a connection, and those are long after a slow handshake.

**The fix.** Each review of partners looks whether any packet has come from each. One who has sent none for seven seconds, though a ping is due every five, is no company.
The verdict is made only at a look, or a machine that is too busy to look would take everyone for silent, and post all the more.

**Test.** `a_partner_is_silent_once_a_ping_is_overdue_though_its_connection_lasts`, in the node. The slow handshake itself was not played.
