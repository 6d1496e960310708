# Auditing evidence files, folders and gaps at a hub

**The problem.** Three promises rested on their authors' own tests: that an evidence file is exactly its version, that an import undoes nobody's work, and that "collected" is true after parcels have expired.

| Option | For | Against |
|---|---|---|
| Name versions and import folders in mid-storm | They meet every fault as it happens | The checker works out each edit from its id, and cannot guess what an import signs. It would have to believe the peer, which weakens *rule* and *authentic*. Every seed's workload would change too. |
| **Take scripted steps after the storm, and judge whole texts** | The older checks and workloads stay as they are. The steps meet the forks, duels, excluded work and snapshots that the storm has left. | Their own faults are only power cuts, absence and expiry. A storm that leaves fewer than two sound members tests nothing. |

Only the second was built. It adds 14 s to a drill, in a debug build. Each check has lies in `doctored/errands.rs`.

## The first runs

There were nine storms of CI's size, six of them with hubs, three at a time on three cores of an overloaded machine. *proof* and *folders* were tested in eight and *gaps* in four, and none was breached.
**Four storms broke older promises**, before the errands began. No check was changed for them then. Those of seeds 4 and 5 can still fail CI.

| Seed | Broke | Cause |
|---|---|---|
| 4 | *convergence*, *exhibits* | An admin on a restored disk removed another, was heard only by someone whom that had put out, and lost the disk 3.6 s later. It is [a known issue](bugs/word_by_the_removed_outruns_its_operation.md). |
| 6, with a hub | *mailbox* | The founder's removal had been overruled, and the clerk never comes. It looks like [the dispute about a hub's lister](bugs/dispute_about_a_hubs_lister_stops_left.md), whose fix came after that build. |
| 1 | *exhibits* | A removal was lost with two disks in one second. The second laptop then barred every colleague, and so fetched no file, though it showed their text. It was also the only admin whom nobody barred, and could repeat nothing with an incomplete copy. Its way out is `accept-loss`, which the recorder [now runs](#a-laptop-that-bars-everyone). |
| 5, with two hubs | *survives* | A hub ended without a word, at about the end of a pause, some 7 s after a power cut. [The cause was not found](bugs/hub_ended_without_a_word.md), and a signal from outside is not ruled out. The record now has the exit status. |

Four more storms, on a later build and two at a time, kept every promise. All tested *proof* and *folders*, and the two with hubs tested *gaps*.

## A laptop that bars everyone

In seed 1, one founder removed another, and his disk was emptied 0.1 s later. The one colleague who had applied that removal lost her log within the second. She then barred its subject, and the three others who had been let back in by that subject or through her.
The subject herself lost her log 10 ms after an unanswered confirmation, and barred two. So the only admin whom nobody barred had an incomplete copy, and could repeat nothing. Thirteen fetches failed: six of hers, and seven by others.

[Relaying bare](relaying-bare.md) did not make that likelier, by reading: it only adds copies of a removal. Who is barred, and who is asked for a file, are decided as in the last release.

| Option | For | Against |
|---|---|---|
| Fetch files from the barred | A file is checked by its hash, so nothing false can come | Asking gives its id and size, and it may have been attached after the removal. A laptop that has lost its log cannot tell. Nor would it mend the fetches by others, which a laptop in doubt must refuse. |
| Excuse such a laptop from *exhibits* | It is one line | Nothing would show that the way out works |
| **Take the step that is offered** | Every promise is then demanded as before | It needs `--readmit`, since a bar outlasts a plain `accept-loss`. So no storm tests a bar that has outlasted one. |

The step is taken only where no admin could repeat the removal, and the record proves the loss (`checker/losses.rs`).

The record of seed 1 proves both laptops' losses, and not that of a third, which had none. To play the step, the drill was altered for a trial: its founder removed every colleague out of their hearing and lost her log.
That gave the same state, with each repetition refused, and every promise was then kept. The trial is not among the tests, since it costs a whole drill. A first version looked for the proof between the step and the restart of the clock, which gave the peers 13 s more.
