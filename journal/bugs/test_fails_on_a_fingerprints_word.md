# A test failed whenever a fingerprint held the word "final"

**Found by** CI, which refused a large piece of work for it. It fails about 1 run in 120.

**How it showed.** `a_removal_is_not_called_final_while_only_word_of_it_has_come` required that "final" is nowhere in `members`, which prints twelve random words for each person.

**Fix.** The test takes the three fingerprints out of the output, by their exact text, and makes the same demand of all the rest.

**Elsewhere.** A script listed every literal that a test requires to be absent, or counts, and that one or two fingerprint words or a few hexadecimal digits could spell.
None of the others is sought in an output that has fingerprints or ids. [Ports](../ci.md#tests-that-failed-by-luck) were the other source of luck.

**Cost.** None.
