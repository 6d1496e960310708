# A returned file loses a replaced picture

**Found by** an independent tester of the clients.

**How it showed.** Cy replaces the plan of the premises, with tracking on or off. The import says "0 suggestions and 0 comments came in", and the old plan stays.

**Cause.** `lookOf` in `review/differences.ts` takes any two pictures for the same style, and their bytes are never compared. A picture that he only adds is named as left out.

**Fix.** Pictures are compared by their bytes, crop, turn and place. One that is replaced, deleted, moved or added gets a comment, and is named in the notice. A deletion was lost because it is a change to an empty line, which has no words to suggest on.

**Cost.** The import reads the document's pictures. One that Word has compressed again, or that cannot be fetched here, is reported as altered.

**Test.** The story `lost/returned_file_loses_a_replaced_picture`, and `returned-conversion.test.ts`.
