# A slow holder of an exhibit was never replaced by a quick one

**Found by** the developer of exhibits.

**How it showed.** A holder who sent just over 40 kB a second kept a fetch to its end, so a gigabyte took seven hours while a colleague on a quick line held it too.

**Cause.** Another holder was sought only when one segment took six seconds. And each member was asked only once, so one who came online later was never found.

**Fix.** A fetch measures its holder's pace every ten seconds (`tideline-node/src/exhibits/paces.rs`). While enough is left it gives another holder a trial, asking the connected members again if need be, and goes back if the earlier one was twice as quick.
Fetching from two at once would need no trials, but would halve each one's pace on a thin line of our own, and blobs are written by one task.

**Cost.** Trials of slower holders can add about an eighth to a fetch. One that has over 80 s left asks the connected members a short question every ten seconds, and the other members once.

**Test.** `exhibits::a_slow_holder_is_replaced_by_a_quick_one_who_comes_later`, which counts bytes and not time.
