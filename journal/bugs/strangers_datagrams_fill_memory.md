# A stranger's junk datagrams took memory for good

**How it showed.** `stops/strangers_datagrams_fill_memory`: each 300,000 datagrams from new addresses took over 25 MB more of a hub, or of a laptop that advertises an address.

**Cause.** iroh keeps an entry for every address of a custom transport that it is ever shown, and is shown the source before the packet is checked.

**Fix.** It is shown only the numbers of a pool of 32,768 (`tideline-net/src/aliases.rs`). When all are given out, a new source takes the number of one to which nothing has lately been sent.

**Cost.** A lock and a lookup for each batch of packets. A flood of valid first packets from forged addresses is answered, and so can displace a connection that is idle; it is then dialled again.

**Test.** `aliases::tests::a_flood_of_sources_neither_grows_the_pool…` checks the pool, and `hub_abuse::a_hub_forgets_callers_who_have_gone` a real hub. The latter and the story failed without the fix.

**Attack.** A second engineer sent a hub 600,000 datagrams from as many addresses, in three shapes of junk, while a laptop kept dialling it to leave edits. Every `sync` succeeded, within a second, and the hub stayed under 60 MB. Valid first packets from forged addresses were not tried.
