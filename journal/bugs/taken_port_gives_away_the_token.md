# Whoever listened on the port of a stopped peer got its token for good

**How it showed.** The story `access/taken_port_gives_away_the_token`.

**Cause.** An open editor sends the token to whatever has the port, and the token never changed.

**Fix.** A token lasts for one run. A browser is also given a secret, which it stores as a key that cannot be read. After a restart it answers that run's challenge with it, bound to the page's address (`reentry.rs`).

A page that the owner *loads* from him meanwhile is [another bug](page_from_a_taken_port_gets_in.md).

**Cost.** Programs must read the token again after each restart. A browser needs a code once more after the upgrade.

**Test.** "what a page sends to whoever has its port is of no use afterwards", in `web/tests/entry.test.ts`. Only the story was seen to fail without the fix.

**Attack.** A second engineer read the check of `Host`, which stops a proof from being passed on from another port, and fixed [the typing that was still sent](taken_port_is_sent_the_typing.md). On 27b17ac the test stops at a route that is not there, so it shows nothing about that build.
