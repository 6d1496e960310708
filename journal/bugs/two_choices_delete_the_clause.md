# Two different choices deleted the clause that each meant to keep

**How it showed.** `lost/two_choices_delete_the_clause`: two people settled one collision differently while apart. Both wordings were gone,
with no mark, whether the clause had been rewritten, was all of its document, or had been moved by both.

**Cause.** A choice only deletes the other side, so two choices delete both. The survey asked only about the text that was left, and could
not mark a blank document.

**Fix.** `contrary.rs` finds two counted choices at one place that changed the text to different wordings unseen by each other, and two
copies of one sentence that were each deleted unseen by whoever deleted the other. The nearest sentence is marked, or else the blank
document, and what each kept is on offer. To keep a sentence as it reads still yields to a colleague's choice of a wording, since nothing is
then lost that anyone wrote.

**Cost.** A collision can have no text. A choice signs records and a few more marks. If a sentence once stood twice, whoever later deletes
the last copy on purpose may be asked once. Two copies that were moved on again before being deleted are not compared.

**Test.** `two_choices_that_delete_each_others_wording_collide_even_if_no_text_is_left` and
`a_clause_that_stood_twice_is_offered_if_two_people_each_delete_one_copy`, in the core's `losses.rs`. Only the story was seen to fail
without the fix.

**Attack.** A second engineer read the fix, and ran more of the random sessions in `marks.rs`, which remove, restore and choose. Nothing was tried by hand.
