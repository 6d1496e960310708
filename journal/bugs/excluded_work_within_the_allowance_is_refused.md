# Excluded work within the allowance was refused

**Found** by an independent test of removals. Ben held 3 MB of Dee's when her removal came. Her next sentence was refused for good, though she had used under half of her allowance.

**Cause.** Admission took any set-aside work for a spent allowance of 16 MiB, but work is set aside from 6 MiB.

**Fix.** Such work is loaded when its author offers more, directly or through a hub, and the allowance is then counted as usual. Members name its tips to each other, and
load it if they differ. Once more has been declined, the manifest says so and this stops. Otherwise different forks at each peer would have them all load it for ever.

**Cost.** A field in `Tips`. A removed person who stays within the allowance can have set-aside work loaded, and the log rewritten, once each time that the dossier is opened.

**Test.** `set_aside::setting_work_aside_leaves_the_rest_of_its_authors_allowance` and `the_rest_of_an_allowance_can_be_handed_over_through_a_mailbox`.
