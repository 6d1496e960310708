# A restored home trusted a former sole trustee

**Found by** a review of the known issues.

**How it showed.** He had handed the trust on and been removed since the backup. He called from a laptop that lacked both, and was sent the new text.

**Cause.** The backup's only trustee was believed about himself.

**Fix.** That exception is [gone](../restored-homes.md).

**Cost.** With no hub, a restored home that reaches only the trustee waits for a second member, or for its user's word.

**Test.** The story `access/restored_home_trusts_a_former_sole_trustee`, and `disks::nor_is_the_only_trustee_believed_about_herself`.
