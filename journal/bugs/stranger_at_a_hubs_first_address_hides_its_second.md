# If something else accepts connections at a hub's IPv4 address, its relay is never tried at its IPv6 address

**Found by** an independent test of the fixes for networks.

**How it shows.** Here that is another hub.

**Cause.** net hubs/tunnel.rs, `dial` took the first address that accepts, and every attempt began with the same one, though its TLS had failed.

**Fix.** A link remembers the addresses whose handshakes have failed on this network. They are tried last, the longest ago first, and a second after the one before.
They are not left out, since the failure may have been the hub's own, and its other address silent.

**Cost.** In that case the next attempt takes a second longer.

**Test.** `each_address_has_its_turn_while_handshakes_fail`, and the story `stops/stranger_at_a_hubs_first_address_hides_its_second`.

**A tester's attack.** It broke. On a path that drops large packets, with a stranger at the hub's second address, the small segments that a stall calls for were always spent on the stranger.
That lesson is now kept for each address. The story is `stops/small_packets_are_tried_only_at_a_hubs_wrong_address`.
