# A named version showed other clause numbers

**Found by** an independent test of versions on real peers.

**How it showed.** Ann deleted the heading above four clauses and named the version. In it clause 1 was a heading, and restoring it renumbered the document.

**Cause.** A past version reads its formats from the catalogue, which [lacked the records of lines](restart_renumbers_clauses_and_drops_marks.md).

**Fix.** The catalogue has them.

**Cost.** None. Versions that were named earlier now read as they did when they were named.

**Test.** `agreement::clauses_keep_their_numbers_in_a_past_version`.
