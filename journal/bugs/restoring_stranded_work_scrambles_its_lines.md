# Restoring stranded work scrambled its lines

**How it showed.** An intact document after a spoilt block came back with its lines reversed and run together.

**Who found it.** An independent test of the operator's tools.

**Cause.** Each insertion was put right beside its anchor, but whole lines sort after their siblings.

**Fix.** Stranded characters hang in a tree, which is read as the real one is.

**Cost.** None.

**Test.** The story `lost/restoring_stranded_work_scrambles_its_lines`, and `a_stranded_document_has_the_lines_and_the_formatting_that_its_author_saw`, over 200 random histories.
