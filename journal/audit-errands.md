# Auditing evidence files, folders and gaps at a hub

**The problem.** Three promises rested on their authors' own tests: that an evidence file is exactly its version, that an import undoes nobody's work, and that "collected" is true after parcels have expired.

| Option | For | Against |
|---|---|---|
| Name versions and import folders in mid-storm | They meet every fault as it happens | The checker works out each edit from its id, and cannot guess what an import signs. It would have to believe the peer, which weakens *rule* and *authentic*. Every seed's workload would change too. |
| **Take scripted steps after the storm, and judge whole texts** | The older checks and workloads stay as they are. The steps meet the forks, duels, excluded work and snapshots that the storm has left. | Their own faults are only power cuts, absence and expiry. A storm that leaves fewer than two sound members tests nothing. |

Only the second was built. It adds 14 s to a drill, in a debug build. Each check has lies in `doctored/errands.rs`.

## The first runs

There were nine storms of CI's size, six of them with hubs, three at a time on three cores of an overloaded machine. *proof* and *folders* were tested in eight and *gaps* in four, and none was breached.
**Four storms broke older promises**, before the errands began. No check was changed for them, and all but that of seed 6 can still fail CI.

| Seed | Broke | Cause |
|---|---|---|
| 4 | *convergence*, *exhibits* | An admin on a restored disk removed another, was heard only by someone whom that had put out, and lost the disk 3.6 s later. It is [a known issue](bugs/word_by_the_removed_outruns_its_operation.md). |
| 6, with a hub | *mailbox* | The founder's removal had been overruled, and the clerk never comes. It looks like [the dispute about a hub's lister](bugs/dispute_about_a_hubs_lister_stops_left.md), whose fix came after that build. |
| 1 | *exhibits* | A removal was lost with two disks in one second. The second laptop then barred every colleague, and so fetched no file, though it showed their text. It was also the only admin whom nobody barred, and could repeat nothing with an incomplete copy. Its way out is `accept-loss`, which the recorder never runs. Either it should, or such a laptop should fetch files. |
| 5, with two hubs | *survives* | A hub ended without a word, at about the end of a pause, some 7 s after a power cut. The cause was not found, and a signal from outside is not ruled out. The record now has the exit status. |

Four more storms, on a later build and two at a time, kept every promise. All tested *proof* and *folders*, and the two with hubs tested *gaps*.
