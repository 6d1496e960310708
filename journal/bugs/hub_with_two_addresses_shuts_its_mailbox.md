# A hub with two addresses shut its mailbox

**Found by** an independent test of networks.

**How it showed.** A hub advertised its machine's second address, as with a floating IP. No laptop behind a router could use its mailboxes.

**Cause.** Replies left from the machine's first address, and the laptop's router dropped them.

**Fix.** A reply leaves from the address that was dialled, at a hub and at any peer that advertises an address (`pinned.rs`).

**Cost.** None.

**Test.** The story of this name.
