# Text was sealed at one hub while a removal waited at another

**How it showed.** The story of this name.

**Cause.** Each visit posted as soon as its own hub was read. The gate held back only peers.

**Fix.** Before its first pack a visit waits for every other hub, with the gate's patience, counted from the round (`await_round` in `mail/gate.rs`). It asks a silent hub for its alarms afresh, and visits one that has news. Notices do not wait. A first version took a hub whose relay was down for dead, and the test below failed on it.

**Cost.** A round trip for a post, and 0.5 s while another hub is dead. A hub that is silent for longer is still missed.

**Test.** `nothing_is_sealed_at_one_hub_while_a_removal_waits_at_another` in `testing/lab/tests/hub_abuse.rs`, for `sync` and for a running peer.

**Attack.** A second engineer read the fix and ran its test again, and tried nothing new.
