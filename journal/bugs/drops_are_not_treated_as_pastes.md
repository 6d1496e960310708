# A drop changed words and numbers that a paste would have kept

**How it showed.** An engineer who attacked [the fix for pastes into lists](paste_restarts_the_clauses_after_it.md) found it. A struck "not" and 10⁶ that were dragged from another page came in as "not" and 106. Paragraphs that were dragged into a list had it start again from 1. Of clauses 3 and 4, dragged below their list, the first ran into the line there and the second became 1. Nothing was said.

**Cause.** A drop had its own code, which read no HTML, and knew nothing of lists or of the first paragraph's style.

**Fix.** What comes from elsewhere goes through the code of a paste. What is dragged within the text goes in through `insertion` with its styles (`editor/dragging.ts`), and the user is told if its numbers change. A drag from this editor carries its HTML, as a copy does.

**Cost.** More notices.

**Test.** The three with "dragged" in `web/tests/pasting.test.ts`, which failed before the fix.

**A tester's attack.** A word and a clause were dragged with the mouse. Both arrived rightly, and the change of numbers was reported, so it held. Two other drags never began in the test's browser.
