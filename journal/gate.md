# One gate, closed until it is opened

## The problem

Ten stories showed a removed person being served by a laptop that could have known better. The wait for hubs was open by default: it only watched visits that
something else had scheduled, against a clock that started on going online. So it was off for commands, and ended at any failure. Exhibits and evidence each skipped one of the checks.

## Hubs

| Option | Outcome |
|---|---|
| Stay closed until a hub has answered | Not built. A dead hub would stop every colleague. |
| Have commands serve only the dossier that they name | Not built. It leaves manual peers, and the named dossier itself. |
| Give manual peers the scheduled visits | Not built. They would post unasked, and load every dossier. |
| **The gate asks for itself** | Chosen. A `Hearing` dials, reads without posting, tries again, and times the hub from its own dial. Peers and posts use the same one. |

A refusal of TCP once spared the wait. It can come from a proxy or a firewall while UDP passes, so it was taken out, and a stopped hub costs 1.5 s.
The 0.5 s for a second hub was less than one lost packet takes. It remains only for posts, and only once that hub has been silent for 1.5 s: otherwise a dead hub would use up the three seconds that a closing laptop has to leave its work.

No bound can tell a slow hub from a dead one. One that takes over 1.5 s to answer a dial, or 4 s with its relay connected, is still missed.

## Restored homes

| Option | Outcome |
|---|---|
| Hear any one member | The bug |
| Serve each member once another has been heard | The same as hearing two, since whoever calls is heard first, but it needs a limit for each session |
| Hear any two members that the backup knew | Built first. The standing check broke it: a removed admin and his invitee made two. |
| Hear members of two different lines of invitation | Not built. Where one secretary invites everyone, there is only one line. |
| **Hear two, neither of whom let the other in** | Chosen. Keys that the backup did not know speak only for their inviter. |

A home cannot tell the removed man's call from that of its only online colleague. So its user decides: `sync --with` names someone whose word is enough, as a bundle goes to whomever the user chooses.
A sole trustee is enough too, since nobody else can remove her for good. That fails if she has handed the trust on since the backup, and has then been removed.
Two members who both lack the removal, or are both removed, still end the listening.

*A wrong guess:* that colleagues would post at a wiped hub anyway. Only the first did, since the rest found everyone covered, and the restored home waited for a second. Each now reports.

*The cost:* a restored home with one colleague online sends nothing until its user names them. The simulator still required such a pair to converge unaided, and failed on seed 95. Its user now names the colleague halfway through the same ten seconds.

## The relay's queue

| Option | Outcome |
|---|---|
| Limit the socket's unsent bytes | The relay's client library does not give out its socket |
| A queue for each peer, paced by pings | Not built. Pongs wait behind downloads, and a small first window would add round trips to every catch-up. |
| **A ceiling on QUIC's window, by delay** | Chosen. It covers the hub's own queue too, and does nothing until packets wait for 0.75 s. |

## The standing check

`crates/tideline-cli/tests/cli/gate.rs` crosses five ways out with six states, and looks for a secret at the removed admin and at his invitee. A seventh state, with no removal, shows that each way delivers.
