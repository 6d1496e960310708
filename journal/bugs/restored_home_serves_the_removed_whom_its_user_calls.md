# A restored home served the removed whom its user called

**Found by** a review of the known issues.

**How it showed.** To catch up, Ben ran `sync --with` someone whom his restored home listed as a member again. That gave the man Ben's new text.

**Cause.** Naming a peer was taken for vouching for them, though the user might not know that there was any doubt.

**Fix.** `sync --with` takes what the peer has, says why it has sent nothing, and asks. `--yes` answers beforehand. So does `--json`, as it does every question, and the API vouches unless `vouch` is false.
So scripts go on working, and [one that names a removed person still serves him](../restored-homes.md#options-for-a-lone-colleague).

**Cost.** With no terminal and neither option, such a sync fails until the home has heard a second member or a hub.

**Test.** The story `access/restored_home_serves_the_removed_whom_its_user_calls`, `gate::nothing_leaves_a_restored_home_unasked`, and `vouching::a_restored_home_takes_what_one_colleague_has_and_asks_before_it_sends`.
