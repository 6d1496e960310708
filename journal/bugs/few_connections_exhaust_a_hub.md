# 64 connections took 1 GB of a hub

**How it showed.** `a_few_connections_to_the_mailboxes…`.

**Cause.** Only large requests were bounded, and not replies or unread streams.

**Fix.** All of those, and requests that wait for their turn, are charged to the hub's one budget. The separate places for large requests are gone.

**Cost.** When the budget is full, an honest transfer may be cut off, and is tried again.

**Test.** That test, in `testing/lab/tests/hub_abuse.rs`. It failed before.
