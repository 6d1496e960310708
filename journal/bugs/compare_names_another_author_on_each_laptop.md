# *Compare* named another author on each laptop

**Found by** an independent test of versions on real peers.

**How it showed.** Ann and Ben gave a line one style while apart. For the same two versions, each laptop credited the other person.

**Cause.** It took the covering format that had arrived last, by positions in the present text.

**Fix.** It asks which format is in force there in the second version, line by line.

**Cost.** None.

**Test.** `both_laptops_credit_one_author_with_a_style_that_two_people_gave` in `editor/formats.rs`.
