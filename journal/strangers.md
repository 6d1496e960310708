# A crowd of strangers

**The problem.** With 200 strangers running the lab's `forge` attack against both peers, a catch-up on the office link took
5 s, 12 s, and twice over 30 s, though the peers had cores to spare. Nobody knew why. There were two suspects: that members
were pushed out of the lobby, and that strangers filled the link.

**How we knew.** `scripts/full/strangers.jsonl` reproduced it at once: over 30 s, twice in two runs. The failed check said
`rounds: 1` and 82 kB, so the member had got through the lobby and was crawling. Each stranger's tally showed 270 kB for
every stream, which is the 256 KiB window that a caller is given before anyone knows who it is. Two hundred of them,
redialling about once a second, offer 400 Mbit/s to a link of 100. They broke no rule of QUIC: we had invited every byte.

That window is wide on purpose. A returning laptop sends its work with its first flight, and a narrow window costs it a
round trip ([transport](transport.md)).

**The choice.** Lend only 16 wide windows at a time. One comes back at once when its caller is admitted, and after 30 s
otherwise. While none is left, callers get 2 KiB until they are admitted, and a socket that has just proved to be a stranger is
not answered for 4 s. In peace nothing changes.

| Seconds for a catch-up | In peace | Beside 200 strangers | As they arrive | The same on the hotel link |
|---|---|---|---|---|
| Before (two runs) | 0.18 | over 30, over 30 | | |
| Narrow windows alone (one run) | 0.18 | 0.31 | 0.45 | 5.0 |
| And ignoring proven strangers (three runs) | 0.18 | 0.30, 0.30, 0.30 | 0.30, 0.23, 0.30 | 3.2, 1.5, 2.2 |

On the hotel link the handshakes themselves are the load, which is why ignoring pays there.

**A wrong guess.** An old test, of a crowd from one socket, began to fail. We took that for the new ignoring at work, and
changed who counts as a proven stranger. It failed again, and only then did we read the error: "0-RTT accepted with incompatible
transport parameters". A caller that had once had a wide window resumed its TLS session, was offered a narrow one, and hung up.
In real life that is every member who redials a besieged peer, and the script could not show it, since its peers had never met. Peers now
keep no session tickets. Whoever brings resumption back, to save a round trip, must give the narrow configuration tickets of its own.

**What remains.** A stranger who changes port for each try is never ignored, and one who disregards flow control can fill any
link. Both cost the attacker a byte for each byte.
