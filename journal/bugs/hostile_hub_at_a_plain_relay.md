# A hostile hub could take a laptop's place at a plain relay (a hostile plain relay still can)

**How it showed.** It was admitted in [the hostile reviews](../hostile-reviews.md). Traffic stays encrypted, but what is sent to the laptop there goes to the impostor. A Tideline hub is not fooled.

**Cause.** The relay library's client signs any challenge that it is sent, and that signature names no relay.

**Fix.** At a Tideline hub the library is given a throwaway key, and the laptop signs only that this key stands for it at that hub (`stand_in.rs`). **Not fixed** where the hostile party is itself a plain relay. One without TLS admits nobody but by that signature, and cannot be told from a hostile one, so the only fix is to give those up.

**Cost.** A signature for each connection to a hub. The bearer token is longer, so a hub of an earlier build refuses to relay for an upgraded laptop.

**Test.** `a_laptop_gives_a_hub_nothing_that_admits_it_to_a_plain_relay`. What is left is shown by `a_laptop_gives_a_relay_nothing_that_admits_it_to_another`, which is expected to fail.

**Attack.** A unit test replays a stand-in under another key and at another hub. A third engineer read the token's checks and ran nothing: the word names the hub and the throwaway key, which must sign that very TLS session, and a token with no word admits only the key that signed.
