# A removed editor's excluded choice or keystroke cleared a mark

**How it showed.** `wrong/removed_editor_clears_a_mark`: Ben typed in "500900" after Dee had. Once Dee was excluded, it was unmarked for
good.

**Cause.** A typist signed no mark where a colleague's mark or choice was there already. With that excluded, the typist passed for a witness
of the merged figure.

**Fix.** Whoever types after a colleague's mark or choice signs a doubt, which holds only if the sentence was a collision by the edits that
still count. Whoever had seen a change that is now excluded is taken to have signed one, which covers a doctored peer that types with no
mark. Looking for the excluded notes themselves would not do, since a peer need not hold them.

**Cost.** One more small edit for each person who types in a sentence that has been marked, and the survey reads the neighbours of such
sentences.

**Test.** `a_mark_comes_back_when_whatever_hid_it_from_a_typist_is_excluded` in the core's `exclusions.rs`. Only the story was seen to fail
without the fix.

**Attack.** A second engineer read the fix, and ran more of the random sessions in `marks.rs`, which remove, restore and choose. Nothing was tried by hand.
