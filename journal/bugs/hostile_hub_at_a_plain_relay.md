# A hostile hub could take a laptop's place at a plain relay

**How it showed.** It was admitted in [the hostile reviews](../hostile-reviews.md). Traffic stays encrypted, but what is sent to the laptop there goes to the impostor. A Tideline hub is not fooled.

**Cause.** The relay library's client signs any challenge that it is sent, and that signature names no relay.

**Fix.** At a Tideline hub the library is given a throwaway key, and the laptop signs only that this key stands for it at that hub (`stand_in.rs`). A plain relay admits nobody but by that signature, so there a peer goes under its key plus a point that is derived from the relay's origin (`mask.rs`). Colleagues can work that key out, and a signature by it is worth nothing at any other relay. The library cannot sign with such a key, so plain relays have a small client of our own (`plain.rs`, `tunnel.rs`).

**Cost.** A signature for each connection to a hub. The bearer token is longer, so a hub of an earlier build refuses to relay for an upgraded laptop. At a plain relay: a round trip more on connecting, and an addition of points for each batch of packets. Colleagues meet there only under one origin and one build, and the relay cannot admit them by a list of their own keys.

**Test.** `a_laptop_gives_a_hub_nothing_that_admits_it_to_a_plain_relay`, `a_laptop_gives_a_relay_nothing_that_admits_it_to_another`, and the unit tests of `mask.rs`.

**Attack.** A unit test replays a stand-in under another key and at another hub. A third engineer read the token's checks and ran nothing: the word names the hub and the throwaway key, which must sign that very TLS session, and a token with no word admits only the key that signed.

A fourth reviewed the masks on paper, and found no flaw. A relay can take a mask off, so it learns the same keys as before. It cannot shift a signature to another mask, or to none, since the masked key is hashed into it. What is signed is
a hash under iroh's own context, and no operation. The nonce depends on the secret, the mask and the message, and a unit test now holds it to that. The signing was written by hand, and is now `ed25519-dalek`'s.
