# Discovery that only colleagues can recognise

**The problem.** Peers announced themselves by multicast DNS, so a café heard a reporter's permanent key every two seconds. The
library also chose its interfaces once, so a peer that started before the Wi-Fi was never found.

| Way | A stranger who listens | A removed member who listens | A colleague who joined while you were away |
|---|---|---|---|
| Announce the key | links you for ever | names you | is found |
| Announce a hash of the dossier's id and the time | learns nothing | sees that a member is here | is found, but neither knows whose key to dial |
| The same, under a secret that changes at each removal | learns nothing | needs a group key, which we do not have | is not found if either has missed a removal |
| Announce a tag for each colleague, from the two permanent keys | learns nothing | learns nothing | is never found: the one who was away has no tag for them |
| **Call for each colleague, under a throwaway key** | learns nothing | learns nothing | is found, since the newcomer's call needs only the other's key |

Tags from both permanent keys were the first choice, because they also withstand a removed member who *sends* packets. They lost on
the last column, which is the ordinary case of people who have been apart for days. Admitting a caller whom one has never heard of,
while refusing one who was removed, needs a chain of grants in every call. And it would gain little, because the transport shows its
key to anyone who dials it. [The threat model](../docs/THREAT_MODEL.md#someone-on-the-same-wi-fi) says so.

That choice was later [reversed](bugs/removed_member_is_answered_on_a_wifi.md): tags now come from both permanent keys, and a chain goes in a packet of its own.

**Costs.** A call takes one key agreement for each colleague, on another thread, and one packet for every 296. Hearing one takes a
single agreement however many colleagues there are. Someone with 22 full dossiers sends 23 packets every 15 s.

**Measured** with two real peers in namespaces, started with no network, by
`cargo test -p tideline-cli local_network -- --nocapture`: from the link coming up until the text was there took 0.34 to 0.52 s
in ten runs of a debug build. Most of that is the transport noticing its new address.

**A surprise.** On moving straight to a second network, discovery answered as fast, but catching up took 4.8 to 5.3 s. The
connection from the first network had to time out before anyone dialled again. Now that peers close their connections when
the network changes, it took 0.47 s.
