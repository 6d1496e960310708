# The preview: the listener speaks during the handshake

## The problem

A catch-up took two and a half round trips: one for the handshake, one for the tips, and half for the caller's packs. The early pack saved that
half by guessing that the listener lacked whatever no member was known to hold. The benchmark imported the laptop's side from a file, so the guess was
always right. With that side handed over by a third member, the office link took 255–274 ms in place of 211–212 (three trials each, in a
test build). The guess also knew nothing of the listener, so the pack carried all 300 of a revocation's signatures.

## Options

| Way | Verdict |
|---|---|
| Resume with 0-RTT | Not built. iroh keeps tickets in memory only, so a restart on either side, or a colleague never met, gets nothing, and those cases set a p99. A resumed session must also keep its first window, which a besieged lobby narrows. |
| Remember what each colleague held | Not built. What a laptop got from one member has usually reached the others since, so the guess would mostly send duplicates. |
| Send the listener's tips with its handshake | They take 8 kB, and QUIC lets a listener send only three times what it has received from an unproven address. That leaves about two packets. |
| **Send the length of each log with it** | Five bytes an author. Chosen, and the record of what was shared is gone. |

Lengths hide forks, so only the early pack relies on them, and the tips follow as before. The listener must know who asks before TLS has proved that,
so the question and the answer are sealed under the two peers' keys. [The threat model](../docs/THREAT_MODEL.md#a-stranger-or-the-network) says what that gives away.
A listener can also load a closed dossier a round trip sooner.

It costs something. A stream that is opened on an existing connection has no preview, so a laptop's own work in its second and later dossiers
arrives half a round trip later than it did. So does a dossier of more than about 500 authors, whose preview does not fit.

## Measured

On the simulator's clock, a colleague's work now arrives with the first flight. Real peers ran only in a test build, on 32 cores with a load over 100.
With a small difference from a colleague, the best trials took 192 ms on the office link and 337 on the hotel's, where two and a half round trips alone are 200 and 375. So the
preview does come in time. With the standard difference the office link took 236 to 670 ms from either source, which says more of the machine than of us.
[An earlier page](earlier-performance.md#once-connected) has the figures from quiet machines, and [bytes](bytes.md) what is on the wire.

## Wrong guesses

- *A crowded log can be presumed held.* Forty peers who had been shown different forks then had to probe for them, and a test of that failed. A preview
  now names four tips of each forked log, and a caller who shares none of those forks sends its own.
- *A listener that is receiving a bulk should give no preview.* A flooder could then deny everyone theirs: a catch-up beside a flood took 222–280 ms on the simulator's clock, against a limit of 160.
- The earlier arrival of a revocation stopped a transfer of junk halfway, which showed an older bug. When the beginning of work that was set aside came again,
  the inventory went on expecting it in the log, and the next start reported damage and loaded all the junk.
