# A closed dossier kept word of a removal to itself

**How it showed.** The story `access/closed_dossier_withholds_notice`, and the test `a_sync_with_a_closed_dossier_brings_word_of_a_removal`. Bob
had a removal as a notice and his dossier closed. Cy, connected to him, never heard, and went on serving the removed editor.

**Cause.** What peers compared to call themselves in step left notices out.

**Fix.** The digest in Hello covers the notices that decide the access roster, and a summary of an earlier build is taken for stale. The digest
that ends a catch-up covers the roles that notices have changed. Flushed waits behind any notice that the peer lacks, so `sync` is not done
before word has come, even if no lane gets through.

**Cost.** Every dossier is opened once after the upgrade. Two peers of which one will not hold the other's notices, as under a flood beyond their
pace, open the dossier whenever they meet, and their `sync` says that the digests differ if the two serve different people.

**Test.** That test, which failed before, and `peers_are_not_in_step_while_only_one_has_word_of_a_removal`.

**Attack.** A second engineer read the fix and found no fault, but tried nothing new.
