# A hub ignored its restored key

**How it showed.** The backed-up `key` was put back after one start on a new machine, and the hub came up as another.

**Who found it.** An independent test of backups, keys and services.

**Cause.** The first start's `key.copy` opened a record, and so was preferred.

**Fix.** In a home with no dossier, `key` wins. The other key is moved aside, and the copy is written again.

**Cost.** The record of the first start's port goes with its key, so the hub chooses its port again.

**Test.** `a_key_that_is_put_back_after_a_first_start_takes_the_place_of_both_copies` in the store's `keys.rs`.
