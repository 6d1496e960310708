# A removed admin ended a restored home's listening by removing the witness

**Found by** an independent test of restored homes and hubs.

**How it showed.** He removed the only other member on his own laptop and called. There was then nobody else to hear, so his word was enough.

**Cause.** Only those were waited for who were members after the caller's own revocations.

**Fix.** A member of the backup is waited for unless they have left, or the user has removed them or whoever let them in.

**Cost.** Where a colleague has honestly removed all the others since the backup, the user must name that colleague in `sync --with`, unless they are the only trustee or those others call too.

**Test.** `disks::nor_can_that_caller_remove_the_other_witness_though_the_user_can`.
