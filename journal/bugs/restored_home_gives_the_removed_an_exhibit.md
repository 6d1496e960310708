# A restored home gave the removed an exhibit

**Found by.** An independent test of removals and access, on real peers.

**How it showed.** While `status` said that a restored home sent nothing, a man whose removal it had forgotten fetched a whole exhibit.

**Cause.** Exhibits went by the summary's list of members, and the summary did not say that the copy was holding work back.

**Fix.** The summary says so, and each segment is sent under a clearance that asks it.

**Cost.** A copy that is listening, or has lost a removal, gives exhibits to nobody.

**Test.** The story `access/restored_home_gives_the_removed_an_exhibit`, and `gate::nothing_leaves_a_restored_home_unasked`.
