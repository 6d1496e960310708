# A replaced key left the thief's words that its preview had promised to exclude

**Found** by an independent test of 0.4.0. A sole trustee replaced her stolen key from a new one, as of the thief's edit. The act was signed, and the words stayed.

**Cause.** Previews supposed a quorum for any charter, even one that needed the vote of the very key that the act removed.

**Fix.** A preview supposes a quorum only if enough trustees could still vote. Otherwise the act is judged by what it does at once, and this one is refused, so that the old key can still do it.

**Cost.** None.

**Test.** The story `wrong/replaced_key_leaves_the_thiefs_words_that_it_promised_to_exclude`.
