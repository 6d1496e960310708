# A reader who held the clearance kept a colleague's paste away

**How it showed.** `protocol::a_reader_cannot_keep_a_colleagues_paste_from_a_peer`: 40 kB had not come in 60 s.

**Cause.** Each new epoch cleared him afresh, which began every other partner's wait again and put off their pings.

**Fix.** One backstop (`tideline-sync/src/backstop.rs`): what a partner has offered, or has asked to send, is fetched from it once it has made no progress for three seconds, whoever holds the turn. The clock is in the session with the partner who waits, so nobody else can set it back. Another partner's long frame holds the clock only while it would fill the thinnest line, for one pack, and for 20 s at most. A fresh clearance puts off a ping by three seconds at most. (Not letting it do so at all was tried first. That changed the order of honest transfers, and `large_work::different_junk_for_every_peer…` then found its peers agreeing before one of them had taken 128 MiB.)

**Cost.** A part of a bulk may come twice when partners hold different parts of it.

**Test.** The one that showed it, and `sync turns::`, which plays every mix of seven tricks beside a second reader. Two of its four tests fail without
the backstop. It also found that an author who was cleared at last could begin a hold, and so lose the clearance: an overdue bulk is no longer held.

**What remains.** A clock cannot tell a trickle of 32 kB a second from a thin line, so a ping ends such a wait. Every waiter gets one once it has waited three
seconds, however many accomplices wait in front. If that is answered late, [a long bulk that is relayed can wait for 20 s](trickle_holds_up_a_thin_lines_bulk.md). Live edits are not affected.

**Attack.** A second engineer had an editor run the real protocol but be slow, silent or chatty with each kind of frame in turn, towards one colleague or all, as the root of the tree and as a leaf (`sync meddlers::`). Three colleagues agreed within ten seconds each time. They do so even without the backstop: it takes the crafted messages of `turns::` and `parents::` to need it.
