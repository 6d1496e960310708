# A hostile hub can take a laptop's place at a plain relay (open)

**How it showed.** It was admitted in [the hostile reviews](../hostile-reviews.md). Traffic stays encrypted, but what is sent to the laptop there goes to the hub. A Tideline hub is not fooled.

**Cause.** The relay library's client signs any challenge that it is sent, and that signature names no relay.

**Fix.** Not tried. The library has no switch for it, and its handshake is private, so it takes a client of our own. A plain relay without TLS could then not be used at all.

**Cost.** None yet.

**Test.** `a_laptop_gives_a_relay_nothing_that_admits_it_to_another`, which is expected to fail.
