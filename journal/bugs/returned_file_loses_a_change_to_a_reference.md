# A returned file loses a change to a reference

**Found by** an independent tester of the clients.

**How it showed.** Cy changes "answers for clause 2" to "clause 3" with tracking on, by typing in the field. The import says "0 suggestions and 0 comments came in". Words that he adds within the field are lost too. With tracking off there is at least a notice.

**Cause.** Both readings of the file turn the field into the same sign, whatever it shows. `staleReferences` in `docx-references.ts` checks only the first reading's numbers, which are the old ones.

**Fix.** What each reference shows is compared, before and after. One that has changed, and not to its clause's new number, gets a comment that quotes it, and is named in the notice.

**Cost.** The change is made by hand.

**Test.** The story `lost/returned_file_loses_a_change_to_a_reference`, and `returned-conversion.test.ts`.
