# Work that never landed

After `b38d5bc3` a large body of features and speed work was built. CI refused it, and **none of it is in this history**. Its findings are kept here. Every figure on this page is
of that work, and not of today's program.

## Why it was refused

Twice a test of the `cli` suite failed by luck, and the whole of CI had not been run on what was handed in. [The causes are cured](ci.md).

## The run of 40,000

40,000 real peers and 3,000 dossiers, 73,660 replicas with 23 billion operations, ran on 800 cores at three sites, by `fleet --seed 304 --waking-s 50`. They went through 400 adversaries, 1,384 revocations,
power cuts, a split and a rush, once with eight hubs and once with none. None of 103,279 and 103,350 acknowledged edits was lost, and every dossier ended with one digest and the rule's verdicts.
**The ten seconds were missed in every phase with hubs, and in four without.**

| Seconds: median, p99, worst | A laptop catches up, with hubs | Without | An edit reaches all, with hubs | Without |
|---|---|---|---|---|
| Waking | 0.2, 3.1, **18** | 0.1, 0.7, 2.3 | | |
| Morning | 1.6, 2.9, 8.4 | 0.2, 1.5, 5.4 | 0.5, 4.7, **10.1** | 0.3, 2.3, 3.8 |
| Peak | 1.8, 7.5, **never** | 0.4, 3.9, **102** | 1.7, **27, never** | 0.8, 7.2, 8.4 |
| Withheld | | | 1.8, **14, 16** | 0.9, 6.1, 7.4 |
| Outage | 2.9, **20, never** | 6.8, **19, 69** | 0.6, **24, 29** | 0.7, **15, 17** |
| Rush | 5.6, **20, never** | 4.8, **16, 21** | 2.3, **21, 29** | 0.7, **18, 19** |

| Seen | The likely cause, unconfirmed |
|---|---|
| A hub with 15,229 laptops sat at 1.6 cores, and its machine dropped two datagrams in three | One thread serves the mailboxes' socket, and every dial goes by UDP and through the relay at once |
| The median catch-up was 1.6 s with hubs, and 0.2 without | The wait for a silent hub. Its word on removals then goes unheard. |
| The busiest typist's saves took up to 21 s, and 111 were cut off | Visits to the hubs hold the dossier's thread, and the API's lobby pushes out connections that it has not read |
| 50 to 65 dossiers still differed 15 s after a split had healed | Long pauses before dialling again, or [a closed connection that was kept](bugs/closed_connection_is_kept_for_good.md) |
| The outage and the rush were slow even without hubs | A start costs half a second of processor time, and each machine had up to 290 at once |

With 1,600 peers on 32 cores, the machine was full while nobody typed. Real laptops cost a hub about fifteen times what those of `bench hub-mail` do.

## Overload

Two hundred peers on four cores collapsed because lateness made work: each edit touched about fifteen sessions, a late partner could not be a parent, and permission operations went twice.
The cure had partners off the tree say nothing, let one measure of load lengthen every wait, and moved the tree only on silence. Simulated at 150 peers to a core, an edit then reached all in
6.4 s at worst, where it had taken over 22, and all agreed 7 s after the typing stopped, where they had not in 60. The first edit under withholders took 3.4 s at the median, and not 2.0.

## A whole laptop through a hub

Its 18 s became 4.7 and 7.6 in two trials. Among the changes, a removal's bare copy was fetched only if no pack brought it, an audience was sent as its difference, and other dossiers started once the first page had come.

## Other cures that were found there

These bugs are in `b38d5bc3` too. [The known issues](../docs/KNOWN_ISSUES.md) say which are still open.

| Bug | What cured it there |
|---|---|
| A vote shows text to a trustee whose removal arrives later | The voter's consent is recorded by name, and checked at each sending |
| A removal is stranded when only a removed person has heard of it | The word travels with the operation, sealed for the members |
| Lines end wrong and unmarked after an exclusion | Marking more kinds of retyped line and spacing, after which the oracles allowed no such result |
| A slow `lsof` delays commands | Commands have a socket of their own |
| An admin who is restored only by a lost notice cannot act, and no alert offers the trustees an appointment | `has_no_admin` does not count such an admin |
| A damaged log that cannot be written afresh is tried again after every job, which fills a core | A pause of twenty times what the failure took |
