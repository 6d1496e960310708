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
We could not make the simulator show the needless pull, so its test looks for the offer. A few trials in a hundred still make a second request, and a rare one many, which we have not traced.

## A flood filled the link

On the hotel link, the median was 576 ms if the laptop's side came from a colleague and 379 if not. We suspected the preview. But a log showed the handshake alone taking
up to 311 ms, for a round trip of 150: the benchmark's flood of orphans had filled the laptop's queue, and the slower preparation merely gave it time to.
A flooder's share of the processor checks some 600 kB a second, which is most of that link. Its frames also passed for a bulk, so the colleague was told to wait its turn.

| Way | Hotel, a colleague's work: median, p90 | Verdict |
|---|---|---|
| CUBIC alone | 498, 635 ms | |
| A stream's window of 1 MiB, or of 256 KiB, not 3 MiB | 540, 960; 479, 563 ms | We go on reading at the same rate, and every honest transfer is slower. |
| Charge each orphan more time | | A million orphans would take many minutes to refuse on a fast link too. Not built. |
| **Narrow a flooder's window to 48 KiB** | 387, 509 ms | A window is a rate for each round trip, so it binds only on a slow link. |

A window that has been given cannot be taken back, so a caller gets its full one only after eight round trips, and a known flooder begins narrow. Two things are paid for this. A caller's
large upload goes at 256 KiB a round trip for that long. And a flooder's lane shares the narrow window, so its own revocations can wait for its share of time.

This holds only against a flooder that keeps to QUIC and sends orphans. Anyone who knows a laptop's address can still fill its link with bare packets. Each new
connection also begins with a burst of 256 KiB, which the benchmark provokes by disconnecting everyone after each trial.
