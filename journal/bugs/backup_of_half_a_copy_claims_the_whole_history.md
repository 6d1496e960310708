# The backup of half a copy claimed the whole history

**How it showed.** After `accept-loss --half-copy`, a backup with a quarter of a report passed for whole.

**Who found it.** An independent test of backups, keys and services.

**Cause.** Accepting left no trace that the copy was a part.

**Fix.** It leaves the record `half-copy`, until the copy is in step with a colleague or reads a whole bundle. Meanwhile its bundles are labelled `half`, fail `verify` and complete no first copy.

**Cost.** A visit to a hub does not end that, since a hub may not hold the rest.

**Test.** The story `wrong/backup_of_half_a_copy_claims_the_whole_history`.
