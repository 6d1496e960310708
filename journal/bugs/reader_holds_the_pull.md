# A reader who held the pull kept a colleague's typing away

**How it showed.** `protocol::a_reader_cannot_keep_a_colleagues_typing_from_a_peer`: nothing came in 60 s, under "in sync".

**Cause.** One pull is made at a time. He ended each of his before it fell due, with another offer waiting.

**Fix.** One backstop (`tideline-sync/src/backstop.rs`): what a partner has offered, or has asked to send, is fetched from it once it has made no progress for three seconds, whoever holds the turn. The clock is in the session with the partner who waits, so nobody else can set it back.

**Cost.** An edit may come twice. Beside such a member, each edit takes about three seconds.

**Test.** The one that showed it.

**Attack.** A second engineer had an editor run the real protocol but be slow, silent or chatty with each kind of frame in turn, towards one colleague or all, as the root of the tree and as a leaf (`sync meddlers::`). Three colleagues agreed within ten seconds each time. They do so even without the backstop: it takes the crafted messages of `turns::` and `parents::` to need it.
