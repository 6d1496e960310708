# On a line that passes no UDP and has a round trip of two seconds, `sync` never reaches the hub's mailbox

**Found by** an independent test of the fixes for networks.

**How it shows.** The line loses nothing, and the relay can be reached on it.

**Cause.** net dialling.rs gives a dial eight seconds (DIAL_TIMEOUT) whatever the round trip, and entering the relay takes four round trips of those.

**Fixed:** requests now go on [the link itself](../hub-link.md), and need no dial. A post of over 64 KiB still does. The story is `stops/mailbox_is_shut_without_udp_beyond_a_round_trip_of_1500_ms`.
