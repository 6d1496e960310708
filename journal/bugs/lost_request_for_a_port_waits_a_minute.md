# A router that missed the request for a port was asked again only after a minute

**Found by** starving `a_peer_that_maps_a_port_can_be_dialled_on_each_network_that_it_joins` of processor time, when it failed 4 times of 90.

**Cause.** A late or lost answer was taken for a refusal, and a refusal was followed by a pause of 60 s.

**Fix.** The pause starts at 2 s, and doubles up to a minute.

**Cost.** Four more requests in the first minute, to a router that forwards no ports.

**Test.** `a_router_that_missed_the_request_for_a_port_is_soon_asked_again`.
