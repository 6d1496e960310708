# A long import moved a colleague's figures to other lines

**How it showed.** Ann dropped a third of a long ledger and replaced a word throughout. Ben's figures landed up to 1,800 lines away.

**Who found it.** An independent test of folders and Word files.

**Cause.** A changed stretch of over 256 kB was cut into equal shares, so unrelated parts were compared.

**Fix.** [Passages are paired](../pairing-passages.md) before words are compared. What is still too long is cut at words that both sides have once, then line by line. Equal shares are left for text with no landmark at all.

**Cost.** None besides.

**Test.** `nor_does_one_of_a_long_ledger_that_loses_a_third_and_changes_throughout` in `content/diff/tests.rs`.
