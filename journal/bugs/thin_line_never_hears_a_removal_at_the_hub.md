# A thin line never heard of a removal

**Found by.** An independent test of removals and access, on real peers.

**How it showed.** On 0.5 Mbit/s, the page with a removal was cut off every time, and the person removed was served.

**Cause.** The hub hung up five seconds after it had queued a reply, and the first failed visit let peers in.

**Fix.** The hub waits for its reply to arrive. Besides, [the gate](../gate.md) tries again, and stays closed beyond its 30 s while a reply is arriving.

**Cost.** A hostile listed hub that keeps sending can hold peers back for ten minutes, where it was 30 s. Dropping it cuts that to 5 s.

**Test.** The story `access/thin_line_never_hears_a_removal_at_the_hub`.
