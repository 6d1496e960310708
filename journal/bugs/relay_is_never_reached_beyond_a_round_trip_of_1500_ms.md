# The relay was never reached beyond a round trip of 1.5 s

**Found by** an independent test of networks.

**How it showed.** With a round trip of 1.6 s, a laptop said that its hub could not be reached, and met no colleague.

**Cause.** The relay's client library gives each TCP dial 1.5 s, and takes no socket from its caller.

**Fix.** Hubs are entered by our own client, as plain relays were. A dial has eight seconds, with a fresh try every 0.75 s, and the handshakes then have eight more, or six round trips. The hub is still called unreachable after 1.75 s, until it answers.

**Cost.** None was measured.

**Test.** The story of this name.
