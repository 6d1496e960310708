# A final removal from a restored home was undone

**Found by** an independent test of backups on real peers.

**How it showed.** Ann demoted Dee, was restored from an earlier backup, and removed her. After a sync Dee was a reader again, with no alert.

**Cause.** Permission operations had no salt. The new revocation was the first half of the forgotten demotion, so that demotion's grant followed it.

**Fix.** Every permission operation has [a random salt](../new-acts.md). The removal is then concurrent with the grant, and beats it.

**Cost.** 16 bytes for each, and format 7.

**Test.** `new_acts::a_removal_beats_the_grant_of_a_forgotten_demotion` and `no_kind_of_operation_is_signed_twice`.
