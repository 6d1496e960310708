# If something else accepts connections at a hub's IPv4 address, its relay is never tried at its IPv6 address

**Found by** an independent test of the fixes for networks.

**How it shows.** Here that is another hub.

**Cause.** net hubs/tunnel.rs, `dial` takes the first address that accepts, and every attempt begins with the same one, though its TLS has failed.

**Open.** The story is `stops/stranger_at_a_hubs_first_address_hides_its_second`.
