# A named version showed a document that it lacked

**Found** by an independent test of versions. A document that had been deleted before "As filed" was shown as a part of it.

**Cause.** `exists` was true of deleted documents too, and the answer said no more.

**Fix.** The answer has `is_deleted`, and History says so.

**Cost.** None.

**Test.** "a named version keeps its documents, their names and their pictures", in `web/tests/named-versions.test.ts`.
