# 950 typed over 400 was saved as 40050

**How it showed.** The test "a demotion cut". The 9 was excluded, which brought back 400, and the refused 50 was saved after a later promotion.

**Cause.** Unsaved edits were moved past any change. Being signed after the exclusion, they were not marked.

**Fix.** The peer says when its steps come from a change of verdicts. Unsaved typing in a sentence that such steps touch is *stranded*: taken out of the queue, kept in the browser, and shown above the document in its sentence until the user discards it.

**Cost.** The user must type it again. When anything is stranded, unsaved changes to the formatting of old text are dropped.

**Test.** That test, in `web/tests/faithful-editing.test.ts`, which failed before the fix. `web/tests/stranded.test.ts` checks that the typing is shown and kept.

**Attack.** A second engineer ran the tests on 27b17ac, where they fail, and got the same 40050 from [a colleague's exclusion](colleagues_exclusion_cuts_a_figure.md), which is fixed.
