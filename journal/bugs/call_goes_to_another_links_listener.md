# A laptop with virtual networks did not find its neighbour

**Found by** an independent test of 0.4.0 at its limits, whose story had eight of Docker's networks on each laptop.

**How it showed.** Two laptops on one Wi-Fi never met. On a newer kernel the story's control failed too, and so did three such networks.

**Cause.** The story blamed the limit of eight addresses, but an answer already lists its own link's first. `strace` showed a call from the Wi-Fi arriving on the listener of a virtual network, so it was answered from an address that
led nowhere. Every listener had `SO_REUSEPORT`, and Linux can then pick any of the group for a multicast packet that only one of them has asked for.

**Fix.** Linux needs only `SO_REUSEADDR` to share that port, and now gets only that.

**Cost.** None.

**Test.** `stops/eight_virtual_networks_hide_the_wifi`.
