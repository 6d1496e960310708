# A choice did not settle a line's mark

**Found by** an independent test of merging on real peers.

**How it showed.** Ann dropped a first clause while Ben added one beneath it. In about half of documents, `choose --as-it-is` was saved and the mark stayed.

**Cause.** Records of lines were [not in the catalogue](restart_renumbers_clauses_and_drops_marks.md), which follows chains of `replaces`. So a new record prevailed over an older one only if its id was higher.

**Fix.** They are ranked like every other format.

**Cost.** A record that had lost by its id now takes effect. A mark that was settled goes, and a line may get the style that its author last saw.

**Test.** `agreement::a_later_record_of_a_line_prevails_whatever_its_id`.
