# Trying to break the dialled return

Someone who wrote none of them read [the columns](columns.md), [the return](return.md) and the change to one thread for suspects, and then tried those on real peers.
*Before* is a build with none of the three. The machine was busy, and no test cut the power of a real disk.

## What broke

| Found | How | Now |
|---|---|---|
| **Word of a removal took new text to a barred man.** It was passed on ahead of the records' syncs, and so ahead of the review of bars. The text that a removal keeps goes with it, and a bar that came in the same pack was heeded too late. | `access/word_of_a_removal_takes_new_text_to_a_barred_man` leaked three times in three, and held before. | Word goes early only where no bar can have changed: not in a dossier that has been moved, nor if its own bars differ. |
| **A request that met a lost page said that the peer was shutting down**, and told the user to start it. It was running. | The pages were truncated under a peer. | It says that the dossier will be loaded again. A view on another thread still gives a panic's words, and "try again". |
| **A fork passes for its awaited twin.** An author can make two forks whose ids begin alike. If a catch-up shows one and breaks off, and the other comes, a backup passes for whole. | Two replicas, in `bytes::a_fork_that_a_broken_catch_up_showed…` | Open |
| **The removed keep a returning laptop ignorant for longer.** One connected member counts as company, even if he is the one removed. | 120 members and no hub. Only he has answered before, and one other is up. The removal was enforced after 3.2 to 3.7 s, against 0.15 to 1.5 before, in four runs of each. | Open |

Our first story of the bar held, since its secret was the remover's own, which that removal did not link. A colleague's word in the barred man's text gave it away.

**The twin** costs only the forker's own fork: whatever others have built on it is awaited under their names, and the next sync with that colleague brings it. To pass for somebody else's edit, he needs a member's key
that begins with the same four bytes. We argued that, and did not try it. Awaiting an abridged name until that very colleague's sync ends would close both, but a colleague who never comes back would then fail every backup.
It needs a digest of the abridged tips, kept with their names.

**The ration** breaks no promise, since what he gets in those seconds was written by someone who did not know. Counting two members as company would shorten it, but the bytes that this adds to a return were not measured. [They were later](after-the-backlog.md#the-upload-that-tripled).

## What held

| Tried | Result |
|---|---|
| Pages truncated under a running peer, and then an edit, `cat`, `export`, `collisions`, `verify`, a bundle or a newcomer's first copy | That request failed, but for the first copy. The failed edit was not saved, earlier ones were, and a colleague agreed within 0.3 s. |
| Pages truncated, halved, zeroed or replaced, and then a colleague's edit in old text | The sync succeeded. |
| Pages truncated on a full disk | The text was right, then and after a restart. The snapshot was made again once there was room. |
| A killed home with a snapshot of the earlier kind; sealing it; typing in it | The same digest and text, and the old snapshot was replaced. No build of 0.3.0 was at hand, so that home was of format 8. |
| Five typists for a minute: 9 kills, 14 more with the unsynced caption old, torn or empty, 9 with no snapshot, 16 truncations of pages, 8 pauses | Each of 5,236 confirmed edits was on every laptop once, with one digest and no alert. |
| Syncs of 1.5 s on one of four peers, during a removal | All agreed, and the removed got nothing. Only two syncs ran on the network's thread, both for the record of the API's port. |

By reading alone: a name that is taken for its twin confirms only that author's log, and only until Found is answered. A deferred removal is stranded only as [the limits](../docs/LIMITS.md) already say, and its notice still cuts
its subject off. A mark that is a floor never covers the user's own edits or a permission. Withholders, and hostile packs in columns, were left to their suites.
