# Two people who settle orphaned words in the same way get them twice

**How it showed.** Ben added "He pays for it." to an item that Ann deleted. Both saw the mark, and before they synced again both kept the words, or both gave them their item back. Everyone then read the
sentence twice, or two such items. Nothing is lost, and the copies are marked.

**Who found it.** An engineer who attacked [the fix for words that outlive their footnote](words_outlive_their_footnote.md), with which it is new.

**Cause.** `misplaced/orphans.rs` settles by deleting the words and typing them again, even to keep them, and two insertions never merge into one. Stray text is settled in the same way, and was not tried.

**Fix.** Keeping the words is now a [record](../lines.md) over them, and rehousing inserts only a newline. Two people who both rehouse leave a blank line, which is marked. Words in the middle of a line are still typed again at its end.

**Test.** "two people who both keep orphaned words read them once", and the same with "rehouse", in `web/tests/misplaced.test.ts`.
