# Search missed the spaces and hyphens of Word, and a renamed PDF

**How it showed.** The tests "ligatures" and "been renamed".

**Cause.** Only case and accents were folded, and a PDF was known by its name.

**Fix.** The peer and the page fold ligatures, spaces, hyphens and characters that take no room. A PDF is known by its first bytes, and files that are not on this laptop are said not to be searched.

**Cost.** The first search reads the start of every exhibit. A search for 106 also finds 10⁶.

**Test.** Those tests, in `web/tests/faithful-editing.test.ts`, which failed before the fix.

**Attack.** A second engineer ran the tests on 27b17ac, where they fail, and put back the limit of eight seconds in one, which had been eased.
