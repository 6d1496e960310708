# Whoever listened on the port of a stopped peer was sent the unsaved typing

**How it showed.** It was left over from [the token](taken_port_gives_away_the_token.md). An open editor took any answer for its peer's, and opened its socket. He could have read the typing and said that it was saved. A form was sent to him too.

**Cause.** The browser proved itself to the peer, and the peer proved nothing.

**Fix.** Before it opens a socket, sends a body or searches, the page has `/api/proof` answer a fresh challenge with the browser's secret, bound to the address.

**Cost.** One more request on loopback each time. A browser that could store no secret checks nothing.

**Test.** The two tests "whoever has the port is", in `web/tests/entry.test.ts`, which failed before the fix.

**Attack.** A third engineer showed that the words of a search were still sent to him, and fixed that ("whoever has the port is not sent the words of a search"). Relaying the challenge to a peer at another port was only read: that peer refuses a foreign `Host`. He can still give false answers to requests that only read, and see which ids they name.
