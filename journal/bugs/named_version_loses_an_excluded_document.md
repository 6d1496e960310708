# A named version lost an excluded document

**Found** by an independent test of versions. After `revoke --since`, a statement that was in "As filed" was "gone" there too.

**Cause.** Reading, comparing and restoring looked the document up in the present.

**Fix.** They look in the version first. History offers the documents of a version that have been excluded since.

**Cost.** None.

**Test.** "a named version keeps its documents, their names and their pictures", in `web/tests/named-versions.test.ts`.
