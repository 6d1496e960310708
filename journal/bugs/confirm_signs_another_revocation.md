# `confirm` endorsed another revocation than it showed

**How it showed.** `access/confirm_signs_another_revocation`: the preview excluded one word, and the yes endorsed a removed admin's backdated revocation that excluded a chapter.

**Cause.** Planning afresh picked another revocation of the same person, and the outline did not say which.

**Fix.** That of [the puppet](yes_keeps_a_puppet_named_at_the_prompt.md): the endorsement that was shown is the one that is signed.

**Cost.** None of its own.

**Test.** `consent::confirming_endorses_the_revocation_that_was_shown_and_no_other`.

**Attack.** The random test of consent includes `confirm`, and no other operation was ever signed than was shown.
