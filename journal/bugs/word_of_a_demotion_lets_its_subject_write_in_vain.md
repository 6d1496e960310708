# Word of a demotion let its subject write in vain

**Found** by an independent test of 0.4.0. Word came that Bob was demoted, and that Cy was removed and let back in. Both wrote on with no warning, and all of that was later excluded.

**Cause.** The refusal and the alert asked whether the user still had any role. But an edit cannot link a notice, so it rests on the seat that the word closes.

**Fix.** Both ask `seat_closed_by_word`. Such a person is treated like one whose removal is announced, and can likewise choose to write anyway.

**Cost.** She cannot write between the word and the operation, which is usually a moment.

**Test.** The story `wrong/word_of_a_demotion_lets_its_subject_write_in_vain`.
