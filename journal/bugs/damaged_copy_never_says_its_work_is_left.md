# A laptop that had lost work for good never said that the rest was left at a hub

**How it showed.** Seed 7212 of [the audit](../promise-checks.md#the-audit). A laptop lost its log, and fetched it again but for 78 operations of its own that
nobody else had. From then on it said that none of its 33,771 operations was left at the hub, though every colleague who came collected its new edit.

**Cause.** Nothing counts as left for a member until they have posted something themselves, or a Copy label has told them that their copy is whole. The hub had
been emptied, and one member never visited. A colleague left that member a Copy at a moment when she took the laptop's owner for removed, so the laptop could not read it.
A sound laptop would have posted a Copy of its own, but a damaged one never did, whatever its damage. For the same reason a newcomer could not finish joining
from what such a laptop had left, though a session with it would have done.

**Fix.** Sessions and mailboxes now follow one rule, `Replica::can_vouch`. A copy that has merely lost some work is no worse than one that has yet to get it,
so it may call a copy whole. One that lacks a removal, has yet to listen, or has blocks that it cannot apply still may not. The last of those now gives
that as its reason, where it used to say "it has yet to be posted".

**Cost.** A first copy from a hub can lack what its poster had lost, as one from a session could. A laptop with blocks that it cannot apply still says that
its work is not left for a member whose Copy it could not read, until it is mended or the loss is accepted.

**Test.** The three in `testing/mail-sim/tests/mailbox/damaged.rs`, which failed before. Copies of the audit's own hub and home were also run again: after two
syncs, 33,771 operations were said to be unposted without the fix, and none with it.

**Attack.** A second engineer had a newcomer join through a hub alone from a damaged laptop. One that had lost its last edit gave a whole copy. One with stranded blocks gave its work and did not call it whole, and so did
one that had lost a removal and both inventories, once it had read the hub. One that knew of a lost removal gave nothing. Nothing was found.
