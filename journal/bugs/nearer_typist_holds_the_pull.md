# A nearer editor who kept typing kept a colleague's edit away

**How it showed.** `sync parents::a_nearer_editor_who_keeps_typing…`: it had not come in 120 s.

**Cause.** The nearest partner with an offer is always the one asked, and he always had one.

**Fix.** One backstop (`tideline-sync/src/backstop.rs`): what a partner has offered, or has asked to send, is fetched from it once it has made no progress for three seconds, whoever holds the turn. The clock is in the session with the partner who waits, so nobody else can set it back.

**Cost.** An edit may come twice. Beside such a member, each edit takes about three seconds.

**Test.** The one that showed it.

**Attack.** A second engineer had an editor run the real protocol but be slow, silent or chatty with each kind of frame in turn, towards one colleague or all, as the root of the tree and as a leaf (`sync meddlers::`). Three colleagues agreed within ten seconds each time. They do so even without the backstop: it takes the crafted messages of `turns::` and `parents::` to need it.
