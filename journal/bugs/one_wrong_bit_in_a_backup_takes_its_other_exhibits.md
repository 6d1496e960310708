# One wrong bit in a backup takes its other exhibits

**How it showed.** A bit went bad in the length of a bundle's first segment. `bundle read` reported damage, and brought back none of the intact exhibits that followed.

**Who found it.** An independent test of the operator's tools.

**Cause.** Reading stops at the first segment that cannot be framed, and does not look for the next.

**Fix.** None yet.

**Test.** The story `lost/one_wrong_bit_in_a_backup_takes_its_other_exhibits`.
