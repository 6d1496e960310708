# One wrong bit in a backup took its other exhibits

**How it showed.** A bit of one segment's length went bad, and `bundle read` restored no exhibit after it.

**Who found it.** An independent test of the operator's tools.

**Cause.** The reader believed each length, and stopped when it lost its place.

**Fix.** After a segment that fails its proof, it searches for the next hash and size that the history names. A proof with bytes left over now fails.

**Cost.** Each segment is hashed once more as it is restored.

**Test.** The story `lost/one_wrong_bit_in_a_backup_takes_its_other_exhibits`, and `backups::a_wrong_bit_anywhere_in_a_segment_costs_only_its_own_exhibit`.
