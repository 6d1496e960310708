# A steward never reads again a strike by a new clerk

**Found by** an independent tester of the core, by reading the code and then on real peers.

**How it showed.** The office had a file with a third clerk, who struck Dee together with an older one. Ann's peer heard of that before she loaded the new file. After she had, and after a restart and both clerks' signing again, Dee was still a member and read Ann's new text. Ann had no alert, and the report said that no admin had been heard.

**Cause.** `read_strikes` (`tideline/src/people/reporting.rs`) saves the office's cursor even where `keep_strikes` has dropped signatures by someone who is no clerk here. `change_stewardship` does not put the cursors back when the clerks change. The steward also answers for strikes that she has not kept.

**Fix.** A steward keeps every genuine signature that her office lists. Whose signature counts is decided when it is used, so loading the new file is enough.

**Cost.** An office that she has chosen can make her keep signatures by anyone, as it already could with keys that strike themselves.

**Test.** The story `access/steward_never_reads_again_a_strike_by_a_new_clerk`. It failed before.
