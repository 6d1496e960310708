# A copy that withheld its work sent word of a removal without the removal

**How it showed.** In an attack on [a lost readmission](readmission_lost_with_its_authors_disk.md). Cy's disk had lost word of some removal, so she sent no new text. She removed Dee, and her disk was then lost altogether.
Dee was neither in nor out, though the removal needed nothing that Bob lacked.

**Cause.** Such a copy, and a restored one that has yet to listen, sent notices with nothing [bare](removal_lost_with_its_authors_disk.md).

**Fix.** It sends the permission operations bare, and leaves out only the edits (`bare/making.rs`).

**Cost.** The bytes of that pack. An operation that links edits which the copy withholds still waits for them.

**Test.** `lost_disk::nobody_is_stranded_by_a_removal_from_a_copy_that_withholds_its_work`, which was seen to fail.

**A tester's attack.** It held in 8 of 8. A damaged or restored copy, with unsent typing or without, removed Dee and synced once, directly or by a hub. Bob had the removal as final. The line was not cut.
