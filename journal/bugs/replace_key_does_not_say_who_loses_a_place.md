# Replacing a key did not say who loses a place

**Who found it.** An independent test of removals.

**How it showed.** Cat lost her place with her inviter's key, and was named only inside the closed Details.

**Cause.** The sentence for a replacement had two fixed clauses.

**Fix.** It names the other changes as every act does. Where any act changes more people than the sentence names, all are listed below it.

**Cost.** None.

**Test.** The story `wrong/replace_key_does_not_say_who_loses_a_place`.
