# UDP that only went out shut the mailbox

**Found by** an independent test of networks.

**How it showed.** On a network that let UDP out and none in, every `sync` said that the hub did not answer, though its relay worked.

**Cause.** A handshake is answered by the route on which it came first, and that was UDP.

**Fix.** After 1.2 s and two round trips of silence, a dial begins a second handshake, which is answered only through a hub. If that wins, it goes first for the next two minutes (`detours.rs`). This holds for colleagues and hubs alike. QUIC discards the hub's copy of a first packet with the direct one if it comes close behind, so it is echoed 60 ms later (`echoes.rs`).

**Cost.** The first dial on such a network takes 1.2 s more. A dial to a peer who is merely that slow makes two handshakes.

**Test.** The story of this name.
