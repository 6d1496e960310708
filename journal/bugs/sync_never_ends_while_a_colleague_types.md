# `sync` did not end while a colleague typed

**Found by** an independent check of the promises, on laptops that came and went.

**How it showed.** `sync --with` someone who had just returned, and was catching up from a third, neither ended nor timed out for as long as anyone typed.

**Cause.** A returning peer asks all but one partner for offers only. It asked for everything later only on streams that the other side had opened. On its own streams a sync could end only by equal digests,
which are sent after a still second. And any change in the session's figures, such as a keystroke, put off the timeout.

**Fix.** Only a stream's first epoch may stay at offers. In any later one, which is what a sync begins, each side asks for everything once its bulk has come. A sync that began while the stream was still opening asks again.
The timeout is put off only by a smaller difference than any before, or by a long pack that is moving.

Ending a sync on receipts for the tips of its beginning was rejected: logs that are summarised, and excluded work, are never offered by name.

**Cost.** One more comparison of tips, when a new epoch meets a peer in mid-return. An ordinary return costs no more.

**Test.** `a_sync_with_someone_who_is_catching_up_from_a_third_ends_while_colleagues_type` in the protocol's `outcomes.rs`, those in the node's `approach.rs`, and the story of this name.
