# A returned file loses a change to a reference (open)

**Found by** an independent tester of the clients.

**How it showed.** Cy changes "answers for clause 2" to "clause 3" with tracking on, by typing in the field. The import says "0 suggestions and 0 comments came in". Words that he adds within the field are lost too. With tracking off there is at least a notice.

**Cause.** Both readings of the file turn the field into the same sign, whatever it shows. `staleReferences` in `docx-references.ts` checks only the first reading's numbers, which are the old ones.

**Open.**

**Test.** The story `lost/returned_file_loses_a_change_to_a_reference` is expected to fail.
