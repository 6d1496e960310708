# Nobody vouches at a hub that a colleague used first

**Found by** an independent test of hubs.

**How it shows.** Ann lists a hub. Ben hears of it by a bundle, and visits it before she does. A fourth member stays away. A month later Ann and Cy, who
have missed nothing, are told that they may lack work, and their backups fail.

**Cause.** Ben's first visit opens a doubt (mailbox.rs `judge_first_visit`), so he vouches for nobody. Ann cannot end that doubt, since nobody has vouched for her.
Her reports now ask for an answer, so they no longer vouch for Cy either.

**Open.** `stops/nobody_vouches_at_a_hub_that_a_colleague_used_first` is expected to fail.
