# A neighbour at a colleague's private address blocked every dial

**Found by** an independent test of networks.

**How it showed.** Two offices both used 192.168.1.x. Colleagues in them met once, and never again, though both were at the relay.

**Cause.** A handshake goes by every route at once, and the first answer decides it. That was a neighbour's, with the wrong key. iroh cannot be told to forget an address.

**Fix.** A refusal no longer ends a dial that has other routes. A second handshake says whose key it is for, and everyone else keeps silent, as does a neighbour with an earlier release (`dialling.rs`, `addressee.rs`).

Naming the key in every dial would save a round trip, but a wrong address would then look like a silent one. A second QUIC endpoint with no socket would also get past programs other than Tideline, but its connections could never become direct. Neither was built.

**Cost.** A true refusal, as from a colleague with another version, is reported 2.4 s later if the dial had several routes. Someone on the path who knows a key can test two bytes of a second handshake against it.

**Test.** The story of this name. `a_neighbour_who_answers_first_does_not_hide_the_peer` has no hub.
