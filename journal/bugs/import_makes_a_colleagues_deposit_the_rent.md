# An import makes a colleague's deposit the rent

**Found by** an independent test of the fixes to imports, versions and kept typing.

**How it shows.** A form has each figure on a line below its label. In an exported file, Ann makes the rent of 300 into 400, and the deposit of 400 into "None". Ben has meanwhile made the deposit 450. The rent then reads 450, with no mark.
The program from before those fixes does it too.

**Cause.** tideline content/diff can keep either the line "400" or the line "Deposit:". It counted tokens, so the two were worth the same, and the old deposit's digits became the rent's. Cells of a table and answers such as "Yes" went the same way. An amount of several tokens, such as "£1.50" or "400 pounds", was paired even earlier, as a passage that reads like no other.

**Fix.** `anchors.rs` weighs what the comparison kept against the labels that it gave up, and keeps the heaviest chain. Letters, a colon and an unchanged place add weight. `pairing.rs` does not pair amounts that stand under different labels.

**What failed.** Weighing alone left "£12000.00" paired. Looking for the label within the part being compared missed one just above that part. Letting any word be a rival changed which word of "shall not" is typed again when the two are swapped, so a rival must have a colon, or begin a line or a cell.

**Cost.** A sort of the tokens, where there is a rival. With every figure of a form shifted by a row, 40,000 rows took 0.8 s against 0.6 s. With units they took 2.1 s against 1.3 s, and 10,000 rows 0.5 s against 0.2 s (single runs on a busy machine). An amount such as "Room 4" that really moves from just under one label to just under another is now deleted and typed again.

**Tests.** The story `wrong/import_makes_a_colleagues_deposit_the_rent`, and in `diff/tests.rs` `an_answer_stays_with_its_label_though_another_comes_to_read_as_it_did` and the four after it.

**Still open.** An answer of several words, such as "Not allowed", is followed to the next label, as is "400 pounds" under a label without a colon. It looks just like a name that has moved from one list to another, and no fix was tried. `an_answer_of_several_words_stays_with_its_label` is expected to fail.
