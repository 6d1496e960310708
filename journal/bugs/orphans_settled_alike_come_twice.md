# Two people who settle orphaned words in the same way get them twice

**This bug is open.**

**How it showed.** Ben added "He pays for it." to an item that Ann deleted. Both saw the mark, and before they synced again both kept the words, or both gave them their item back. Everyone then read the
sentence twice, or two such items. Nothing is lost, and the copies are marked.

**Who found it.** An engineer who attacked [the fix for words that outlive their footnote](words_outlive_their_footnote.md), with which it is new.

**Cause.** `misplaced/orphans.rs` settles by deleting the words and typing them again, even to keep them, and two insertions never merge into one. Stray text is settled in the same way, and was not tried.

**Why it is not fixed.** It was found at the end of the round, and no fix was attempted. Giving the paragraph its own style again could stand for keeping the words, but then any later styling would end the mark unasked.
Giving them an item back must insert a newline, so that needs a record of the choice by which equal choices count once, as collisions have. The fix that caused this stays, since words in the wrong footnote, unmarked, are worse.

**Test.** "two people who both keep orphaned words read them once", and the same with "rehouse", in `web/tests/misplaced.test.ts`. Both are expected to fail.
