# A removal was called final while only word of it had come

**How it showed.** The story `wrong/final_removal_by_word_is_not`. Cat was told that Mal's removal was final, and he then changed her text.

**Cause.** "Final" was read from the access roster, which counts notices. The text follows the applied roster.

**Fix.** `Standing::by` calls a removal final only if both rosters do. One that only a notice makes is *announced*, in `members`, previews and
the editor, and the alert says that the person's changes still count. Its step, to repeat the removal, makes it final.

**Cost.** The API has a third kind of removal. Until the revocation arrives or is repeated, its subject can still change the text. Refusing
their work meanwhile was tried in an earlier round: it blocked the trustees' votes, and any reader relayed round it.

**Test.** `a_removal_is_not_called_final_while_only_word_of_it_has_come`. Only the story was seen to fail before the fix.

**Attack.** A second engineer checked the tests that now expect *announced*, and tried nothing new.
