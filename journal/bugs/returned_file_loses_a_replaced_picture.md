# A returned file loses a replaced picture (open)

**Found by** an independent tester of the clients.

**How it showed.** Cy replaces the plan of the premises, with tracking on or off. The import says "0 suggestions and 0 comments came in", and the old plan stays.

**Cause.** `lookOf` in `review/differences.ts` takes any two pictures for the same style, and their bytes are never compared. A picture that he only adds is named as left out.

**Open.**

**Test.** The story `lost/returned_file_loses_a_replaced_picture` is expected to fail.
