# Find missed "Tenant’s", and Replace all dropped a link

**How it showed.** A search for "Tenant's" skipped the curly form that Word writes, with no count to show it. Words that replaced the start of a link lost the link.

**Cause.** CodeMirror's search makes accents and spaces alike, but not quotation marks. New text took a link only from the character before it.

**Fix.** `editor/plain-query.ts` gives CodeMirror's commands a cursor that also folds quotation marks and hyphens. A regular expression made from the words was rejected: it would have shown in the box, and lost ligatures.
The panel counts the matches. Text that replaces words of one link keeps that link.

**Cost.** It overrides one method that CodeMirror does not publish.

**Test.** The last two in `web/tests/finding.test.ts`.
