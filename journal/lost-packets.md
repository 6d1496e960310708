# Lost packets: the handshake's last costs most

## The problem

A catch-up on the field link usually took 2.6 s, and now and then 7. On the hotel link it was 0.4 s, and now and then 1.8. We had put that down to
"probably QUIC's probe timer", and had not looked.

## Dropping each packet in turn

We had the emulator drop just the nth packet of an exchange of 35 kB up and 25 down, for every n in each direction.

| The packet that is lost | Hotel | Field |
|---|---|---|
| None | 347 ms | 1.86 s |
| Any with data | 470–530 ms; 560–610 among the last three | 1.9–2.5 s |
| The caller's first | 648 ms | 2.2 s |
| The listener's first | 807 ms | 2.4 s |
| **The caller's second, which ends the handshake** | **1,131 ms** | **5.9 s** |

Until that packet comes, the listener must discard the whole first flight. The caller has measured one round trip, so its timer waits for three.
On the field link it has also sent its first packet again meanwhile, which lengthens the wait by a second. Then one round trip confirms the handshake, and
another shows that the data is lost. This happens to one dial in fifty on the field link, and one in a thousand in the hotel.

## Options

| Way | Verdict |
|---|---|
| A shorter first timer, so that first packets go twice | With a round trip of 30 ms assumed, not 100, the listener's lost packet costs the hotel 532 ms, not 807. But each repeat doubles the later timer, so the worst packet costs 1.6 s and 7.0 s, and every dial 5 kB more. With 15 ms it is 2.5 s and 8.0 s. |
| Remember each peer's round trip | It would save that one second, by reckoning, but not for a laptop that has just started or moved, which is the main job. Not built. |
| Send the packet twice | The real cure. We see packets only on a socket with an advertised address, and not on iroh's own. The emulator uses the former and a travelling laptop the latter, so it would mend the benchmark and not the laptop. Not built. |
| Resume with 0-RTT | It needs a ticket from an earlier meeting, and iroh keeps those only in memory. [The preview](preview.md) has the rest. |
| **Notice, and dial again** | Chosen. If nothing is confirmed in two round trips, the connection is closed, and the sync or the choice of partners begins again. |

A listener that is only busy looks the same, and dialling it again would make it busier. So this is done only for a dial that asks for a preview,
on a direct path of over 250 ms, and once in ten seconds. The hotel's one in a thousand is left to QUIC.

## Typing added rounds

On the field link a catch-up with typing made up to 13 requests. A log of frames showed why. An author's keystroke waited on the main stream behind the
early pack, while the offer of the same keystroke overtook it by the lane, and was duly pulled. An author now does not offer what they are pushing.
The simulator's test had missed it because its pack was too small to count as a bulk.
