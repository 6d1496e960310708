# An import gives a comment to another invoice

**Found by** an independent test of the fixes to an import's labels, striking and footnotes.

**How it shows.** "Invoice 101" is listed under "Unpaid:", and "Invoice 103", which has a comment, under "Paid:". In an exported file, Ann swaps the two. The comment is then on Invoice 101, and nothing says so.

**Cause.** tideline content/diff/pairing.rs `changes_label` takes a word with a number for an amount, so neither line is followed, and each is corrected into the other.

**Fix.** Only a passage that begins with its figure is taken for an amount, so both lines are followed as moves. Where a commented line is still corrected into another, it is [marked](../import-claims.md).

**Test.** The story is `wrong/import_gives_a_comment_to_another_invoice`.
