# A restored home trusted the man whom it had removed

**Found by.** An independent test of removals and access, on real peers.

**How it showed.** His own ordinary `sync` ended the listening, and he was sent the new text.

**Cause.** Any one member was enough.

**Fix.** It takes two independent members, unless there is nobody else, one is the only trustee, or the user has named one. See [the gate](../gate.md).

**Cost.** With no hub and only one of several colleagues online, a restored home sends him nothing until its user runs `sync --with`. Both sides are told so. The inventory records who has been heard.

**Test.** The story `access/restored_home_trusts_the_man_it_removed`, and `disks::a_restored_copy_believes_neither_its_first_caller_nor_the_keys_that_he_has_made`.
