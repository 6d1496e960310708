# One lost packet opened the gate

**Found by.** An independent test of removals and access, on real peers.

**How it showed.** On the field link, the loss of the last packet of the handshake with the hub had a removed member served.

**Cause.** The transport closes such a connection and expects a new dial. The mailbox's client made none, and any failed visit let peers in.

**Fix.** The client dials again, and [the gate](../gate.md) stays closed through three visits that break off, for as long as the hub answers its dials.

**Cost.** A hub that dies in mid-visit holds peers back for one more unanswered dial.

**Test.** The story `access/one_lost_packet_opens_the_gate_to_the_removed`.
