# A named version lost its picture

**Found** by an independent test of versions. Once its exhibit was deleted, the version read "This picture is not among the exhibits".

**Cause.** History looked for pictures among the exhibits that are listed now.

**Fix.** The answer for a version lists the pictures that it had, and how to fetch each even if it has been excluded.

**Cost.** None.

**Test.** "a named version keeps its documents, their names and their pictures", in `web/tests/named-versions.test.ts`.
