# Whoever listened on the port of a stopped peer was sent the unsaved typing

**How it showed.** It was left over from [the token](taken_port_gives_away_the_token.md). An open editor took any answer for its peer's, and opened its socket. He could have read the typing and said that it was saved. A form was sent to him too.

**Cause.** The browser proved itself to the peer, and the peer proved nothing.

**Fix.** Before it opens a socket or sends a body, the page has `/api/proof` answer a fresh challenge with the browser's secret, bound to the address.

**Cost.** One more request on loopback each time. The words of a search are still in an address that he can see, and a browser that could store no secret checks nothing.

**Test.** The two tests "whoever has the port is", in `web/tests/entry.test.ts`, which failed before the fix.
