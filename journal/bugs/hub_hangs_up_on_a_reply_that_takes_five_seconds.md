# A hub hung up on a reply that took over five seconds

**Found by** an independent test of the hubs, on shaped lines.

**How it showed.** A report of 4 MB could never be collected at 2 Mbit/s, nor anything after it. At 0.5 Mbit/s a page with a removal was cut off too, so the laptop never heard of it.

**Cause.** The hub counted a connection as idle from when QUIC had buffered the reply. Other deadlines also covered a whole transfer: 180 s for a request, on both sides; 60 s for a segment of an exhibit,
and for a pack during `sync`; and five seconds for a second hub, once `sync` had settled with the first.

**Fix.** All of those now limit stillness, in one place: `Motion`, in `tideline-net`. A frame moves when a further 16 KiB has arrived or been confirmed. QUIC reports no confirmed bytes, but it drops each
buffer once that is confirmed, so a long frame is handed over in parts that report their own dropping. The connection's packet counts would not do, since pings keep those rising. The hub's idle time begins when the whole reply is confirmed.

**Cost.** A caller who reads 16 KiB a minute keeps its reply in the hub's memory, within the hub's budget. One that reads nothing is dropped after 60 s, where it had 180.
A second hub that sends 16 KiB every five seconds keeps a `sync` waiting, as a sole hub always could. Other commands do not wait for that.

**Test.** `a_caller_is_taken_for_idle_only_once_its_reply_has_arrived` in the hub's `thin_lines.rs`, the transport's `motion.rs`, and the stories of this name, `thin_line_never_hears_a_removal_at_the_hub` and `second_hubs_long_reply_is_cut_off`.
