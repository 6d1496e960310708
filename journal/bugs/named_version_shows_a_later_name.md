# A named version showed a later name

**Found** by an independent test of versions. "Draft offer, not for service" was shown in "As filed" as "Offer as served".

**Cause.** The answer for a version had no name, so History showed the present one.

**Fix.** It has the name of that time, and History shows it.

**Cost.** None.

**Test.** "a named version keeps its documents, their names and their pictures", in `web/tests/named-versions.test.ts`.
