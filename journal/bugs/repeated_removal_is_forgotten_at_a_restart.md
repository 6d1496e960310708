# A colleague's repetition of a lost removal was forgotten at a restart

**Found by** a storm of the audit, with hubs.

**How it showed.** A laptop had lost a removal, and kept its work to itself. Another admin repeated the removal, and the work flowed. After the next start it stopped again.

**Cause.** A repetition is known by not being among the revocations that the inventory lists for its subject. Each save added all that stood, and so the repetition too.

**Fix.** A list that names something missing is saved as it is (`Bars::to_keep`).

**Cost.** None.

**Test.** `disks::a_colleagues_repetition_of_a_lost_removal_is_remembered_after_a_restart`.

The same storm showed that the check of convergence was narrower than its own description. It excused a laptop that had lost a removal only if that laptop had signed it, though one that had merely heard it must withhold its work just the same.
