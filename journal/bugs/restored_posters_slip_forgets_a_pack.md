# A restored poster's slip forgets a pack (open)

**Found by** the random months of `desertion.rs`, at seed 983 of the first thousand. CI plays twenty.

**How it showed.** Ben left an edit at the hub, and went back to a backup that lacked what it built on. He posted again, and both posts expired. Dee was then told that she had collected everything. She lacked the edit, which Ann held.

**Cause.** A slip takes the place of its poster's last, and names only what his copy holds or what a lost slip of his named. A pack of his own that is still there, and that he cannot apply, is neither.

**An attempt, undone.** The slip also named what he awaits from his own parcels. That mended Dee's answer, but he had stopped awaiting it by his next post, and the same seed then failed for Ben himself.
The name would have to be kept until the work comes or everyone has answered.

Seed 946 fails too: two laptops are still warned of work that a slip names, after everyone has visited three times. That was not traced.

**Test.** `slips::a_restored_posters_slip_still_names_a_pack_of_his_that_he_cannot_apply` is expected to fail.
