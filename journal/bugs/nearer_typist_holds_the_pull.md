# A nearer editor who kept typing kept a colleague's edit away

**How it showed.** `sync parents::a_nearer_editor_who_keeps_typing…`: it had not come in 120 s.

**Cause.** The nearest partner with an offer is always the one asked, and he always had one.

**Fix.** One backstop (`tideline-sync/src/backstop.rs`): what a partner has offered, or has asked to send, is fetched from it once it has made no progress for three seconds, whoever holds the turn. The clock is in the session with the partner who waits, so nobody else can set it back.

**Cost.** An edit may come twice. Beside such a member, each edit takes about three seconds.

**Test.** The one that showed it.
