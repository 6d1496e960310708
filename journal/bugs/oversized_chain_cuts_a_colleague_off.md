# An admin's oversized chain of grants cut a colleague off for good

**How it showed.** `protocol::an_admin_cannot_cut_a_colleague_off_beyond_his_own_removal`.

**Cause.** A hello showed the chain to its sender's senior seat, however long. Any admin can give anyone such a seat, at the end of a chain that no peer will read.

**Fix.** Several seats are tried for a chain that fits, short ones first. If none does, the hello has no chain, which does for every peer that has heard of its sender.

**Cost.** Someone whose every chain is over 4 MiB is heard only by peers that hold a grant to them.

**Test.** The one that showed it.
