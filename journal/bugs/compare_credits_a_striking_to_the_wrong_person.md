# Compare credited a striking to the wrong person

**Found by** an independent test of the editor.

**How it showed.** Two people struck neighbouring sentences, and the first was credited with both.

**Cause.** A stretch of one value was credited to whoever formatted its first character.

**Fix.** It is cut wherever its author changes.

**Cost.** One search for each reformatted character.

**Test.** `testing/stories/run wrong/compare_credits_a_striking_to_the_wrong_person`
