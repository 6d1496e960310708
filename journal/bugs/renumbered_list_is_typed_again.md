# Importing a renumbered list undid a colleague's deletion

**How it showed.** Ben deleted "not" from item 1. Ann, apart, imported the list with a new first item and the rest renumbered. The word came back in item 2, and the mark was on the new item.

**Who found it.** An engineer who attacked [the fix for rewrapped paragraphs](rewrapped_paragraphs_are_typed_again.md), which had made it worse.

**Cause.** "1." and "2." are cut as sentences. The comparison held on to those, and so compared each item with its neighbour.

**Fix.** A single word of no more than four letters, such as "12." or "iv.", goes with the sentence after it, and has no say in how that is paired.

**Cost.** None.

**Tests.** `no_item_is_typed_again_when_a_list_is_renumbered` and the one after it in the API's `diff.rs`.

**A tester's attack.** A list gained one to three items while a colleague made one of six edits. It held: 15 of 18 merged exactly, and the deletion of a whole item ran two numbers together, which was marked.
