# Clients of the relay that never read took 590 MB of a hub

**How it showed.** `hub_abuse::clients_of_the_relay_that_never_read_do_not_exhaust_a_hubs_memory`.

**Cause.** Each had a queue of at least 64 KiB, and buffers as large as its longest message, and nothing bounded them together.

**Fix.** Queues are charged to the same budget as [the mailboxes' callers](few_connections_fill_a_hubs_memory.md). So are a socket's buffers, at a host with more than eight clients.

**Cost.** A lock for each relayed batch. About a thousand clients behind one router who have all relayed a bulk fill the budget, and the largest then connect afresh. The buffers of a host's first eight clients are bounded only by the number of clients.

**Test.** The one that showed it.

**Attack.** A second engineer ran its test again, and tried nothing new.
